"""Saves a sharded checkpoint and a dataset to a bucket, or loads and checks them."""

import sys

import torch
import torch.distributed.checkpoint as dcp
from datasets import Dataset, load_dataset
from huggingface_hub import HfFileSystem, create_bucket

BUCKET = "buckets/admin/training"
ROWS = {"text": [f"row {i}" for i in range(1000)], "label": list(range(1000))}


def state(seed: int) -> dict[str, torch.Tensor]:
    generator = torch.Generator().manual_seed(seed)
    return {f"layer.{i}": torch.randn(512, 512, generator=generator) for i in range(8)}


def check(folder: str, seed: int) -> None:
    loaded = state(0)
    dcp.load(loaded, checkpoint_id=f"hf://{BUCKET}/{folder}")
    assert all(torch.equal(loaded[name], tensor) for name, tensor in state(seed).items())


def save() -> None:
    create_bucket("training")
    dcp.save(state(1), checkpoint_id=f"hf://{BUCKET}/step-1")
    dcp.save(state(2), checkpoint_id=f"hf://{BUCKET}/latest")
    check("latest", 2)
    dcp.save(state(3), checkpoint_id=f"hf://{BUCKET}/latest")
    try:
        check("latest", 3)
        sys.exit("a process that may have the old file open was given a part of the new one")
    except dcp.CheckpointException as refusal:
        assert "invalidate_cache()" in str(refusal), refusal
    HfFileSystem().invalidate_cache()
    check("latest", 3)
    Dataset.from_dict(ROWS).push_to_hub(f"{BUCKET}/rows")


def load() -> None:
    check("step-1", 1)
    check("latest", 3)
    assert load_dataset(f"{BUCKET}/rows", split="train").to_dict() == ROWS
    streamed = load_dataset(f"{BUCKET}/rows", split="train", streaming=True)
    assert [row["label"] for row in streamed] == ROWS["label"]


{"save": save, "load": load}[sys.argv[1]]()
