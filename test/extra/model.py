"""Pushes a model and a tokenizer, or loads them and compares. Run as: model.py push|load REPO."""

import sys

import huggingface_hub
import tokenizers
import torch
import transformers

step, repo = sys.argv[1:]
print("huggingface_hub", huggingface_hub.__version__)
torch.manual_seed(0)
config = transformers.GPT2Config(vocab_size=3000, n_positions=64, n_embd=128, n_layer=4, n_head=4)
model = transformers.GPT2LMHeadModel(config).eval()

if step == "push":
    model.push_to_hub(repo, private=True, max_shard_size="2MB")
    words = tokenizers.models.WordLevel({f"w{i}": i for i in range(3000)}, unk_token="w0")
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(words)).push_to_hub(repo)
else:
    loaded = transformers.AutoModelForCausalLM.from_pretrained(repo).eval()
    tokens = transformers.AutoTokenizer.from_pretrained(repo)("w42", return_tensors="pt").input_ids
    assert tokens.tolist() == [[42]], tokens
    assert torch.equal(loaded(tokens).logits, model(tokens).logits)
