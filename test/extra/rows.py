"""Pushes a dataset, or loads it and compares. Run as: rows.py push|load."""

import sys

import datasets
from huggingface_hub import create_bucket, move_repo
from huggingface_hub.errors import HfHubHTTPError

# By default, datasets also calls a dataset viewer and a download counter, neither of which is the hub.
datasets.config.USE_PARQUET_EXPORT = False
datasets.config.HF_UPDATE_DOWNLOAD_COUNTS = False

rows = {"text": [f"row {i} é" for i in range(20_000)], "label": list(range(20_000))}

if sys.argv[1] == "push":
    splits = {"train": datasets.Dataset.from_dict(rows), "test": datasets.Dataset.from_dict(rows).select(range(5))}
    datasets.DatasetDict(splits).push_to_hub("admin/rows", private=True)
    splits["test"].push_to_hub("admin/rows", config_name="small")

    for private in None, None, False:
        splits["test"].push_to_hub("admin/open", private=private)
    splits["train"].push_to_hub("admin/former")
    move_repo("admin/former", "admin/moved", repo_type="dataset")
    splits["test"].push_to_hub("admin/former")
    create_bucket("admin/shared", private=False)
    splits["test"].push_to_hub("buckets/admin/shared")
    for name in "admin/open", "admin/former", "buckets/admin/shared":
        try:
            splits["train"].push_to_hub(name, private=True)
        except HfHubHTTPError as refusal:
            assert "this repository is public" in str(refusal), refusal
        else:
            sys.exit(f"a private push to {name} landed in a public repository")
else:
    assert datasets.load_dataset("admin/rows", split="train").to_dict() == rows
    assert len(datasets.load_dataset("admin/rows", "small", split="train")) == 5
    assert [row["label"] for row in datasets.load_dataset("admin/rows", split="test", streaming=True)] == list(range(5))
    assert len(datasets.load_dataset("admin/open", split="train")) == 5
    assert len(datasets.load_dataset("admin/moved", split="train")) == 5
    assert len(datasets.load_dataset("buckets/admin/shared", split="train")) == 5
