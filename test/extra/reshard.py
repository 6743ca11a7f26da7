"""Pushes a small model, or says which one a loader gets. Run as: reshard.py push REPO SEED SHARD_SIZE | load PATH."""

import sys
import tempfile

import huggingface_hub
import torch
import transformers

if sys.argv[1] == "push":
    repo, seed, shard_size = sys.argv[2:]
    config = transformers.GPT2Config(vocab_size=3000, n_positions=64, n_embd=128, n_layer=4, n_head=4)
    model = transformers.GPT2LMHeadModel(config)
    torch.nn.init.constant_(model.transformer.ln_f.bias, int(seed))
    with tempfile.TemporaryDirectory() as folder:
        model.save_pretrained(folder, max_shard_size=shard_size)
        huggingface_hub.create_repo(repo, exist_ok=True)
        huggingface_hub.upload_folder(repo_id=repo, folder_path=folder, delete_patterns="*")
else:
    loaded = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[2])
    print("loaded seed", int(loaded.transformer.ln_f.bias[0]))
