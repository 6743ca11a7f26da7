"""Runs torch, transformers and datasets, which `make extra-clients` installs."""

import os
import textwrap

PRELUDE = """
import hashlib, torch
from transformers import AutoModelForCausalLM, LlamaConfig, Trainer, TrainingArguments

def tiny(seed):
    torch.manual_seed(seed)
    config = LlamaConfig(vocab_size=512, hidden_size=64, intermediate_size=128, num_hidden_layers=2, num_attention_heads=2)
    return AutoModelForCausalLM.from_config(config)

def answer(folder):
    with torch.no_grad():
        logits = AutoModelForCausalLM.from_pretrained(folder).eval()(torch.arange(16)[None]).logits
    return hashlib.sha256(logits.numpy().tobytes()).hexdigest()[:12]
"""


def ml(c, code, *args, prelude=PRELUDE, **how):
    """Runs code with the real libraries, in the hub's temporary folder and with granary on the PATH."""
    path = os.path.dirname(c.binary) + os.pathsep + os.environ["PATH"]
    return c.python(prelude + textwrap.dedent(code), *args, release="ml", PATH=path, TMPDIR=c.tmp, OMP_NUM_THREADS="1", **how)


def last_line(result):
    return result.stdout.strip().splitlines()[-1]
