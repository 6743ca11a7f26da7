"""Pushes a public model and a dataset, or loads them through a mirror and compares. Run as: mirrored.py push|load."""

import sys

import datasets
import torch
import transformers

# By default, datasets also calls a dataset viewer and a download counter, neither of which is the hub.
datasets.config.USE_PARQUET_EXPORT = False
datasets.config.HF_UPDATE_DOWNLOAD_COUNTS = False

torch.manual_seed(0)
config = transformers.GPT2Config(vocab_size=3000, n_positions=64, n_embd=128, n_layer=4, n_head=4)
model = transformers.GPT2LMHeadModel(config).eval()
rows = {"label": list(range(1000))}

if sys.argv[1] == "push":
    model.push_to_hub("acme/model", max_shard_size="2MB")
    datasets.Dataset.from_dict(rows).push_to_hub("acme/rows")
else:
    tokens = torch.tensor([[42]])
    loaded = transformers.AutoModelForCausalLM.from_pretrained("gpt2").eval()
    assert torch.equal(loaded(tokens).logits, model(tokens).logits)
    assert datasets.load_dataset("acme/rows", split="train").to_dict() == rows
    assert [row["label"] for row in datasets.load_dataset("acme/rows", split="train", streaming=True)] == rows["label"]
