"""Pushes a model, a tokenizer and a dataset, or loads them and compares. Run as: libraries.py push|load."""

import sys

import datasets
import tokenizers
import torch
import transformers

# By default, datasets also calls a dataset viewer and a download counter, neither of which is the hub.
datasets.config.USE_PARQUET_EXPORT = False
datasets.config.HF_UPDATE_DOWNLOAD_COUNTS = False

torch.manual_seed(0)
config = transformers.GPT2Config(vocab_size=3000, n_positions=64, n_embd=128, n_layer=4, n_head=4)
model = transformers.GPT2LMHeadModel(config).eval()
rows = {"text": [f"row {i} é" for i in range(20_000)], "label": list(range(20_000))}

if sys.argv[1] == "push":
    model.push_to_hub("admin/tiny", private=True, max_shard_size="2MB")
    words = tokenizers.models.WordLevel({f"w{i}": i for i in range(3000)}, unk_token="w0")
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(words)).push_to_hub("admin/tiny")
    splits = {"train": datasets.Dataset.from_dict(rows), "test": datasets.Dataset.from_dict(rows).select(range(5))}
    datasets.DatasetDict(splits).push_to_hub("admin/rows", private=True)
    splits["test"].push_to_hub("admin/rows", config_name="small")
else:
    loaded = transformers.AutoModelForCausalLM.from_pretrained("admin/tiny").eval()
    tokens = transformers.AutoTokenizer.from_pretrained("admin/tiny")("w42", return_tensors="pt").input_ids
    assert tokens.tolist() == [[42]], tokens
    assert torch.equal(loaded(tokens).logits, model(tokens).logits)
if sys.argv[1] == "load":
    assert datasets.load_dataset("admin/rows", split="train").to_dict() == rows
    assert len(datasets.load_dataset("admin/rows", "small", split="train")) == 5
    assert [row["label"] for row in datasets.load_dataset("admin/rows", split="test", streaming=True)] == list(range(5))
