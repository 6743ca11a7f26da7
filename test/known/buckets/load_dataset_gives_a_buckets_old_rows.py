"""After `hf sync` has replaced a file in a bucket, `load_dataset` in a new process returns the old rows without a word.

The fault is in datasets. --control gives the second load an empty cache."""

from rig import CONTROL, LEAST, Cluster, main
from rig.ml import last_line, ml

LOAD = """
import datasets
print(len(datasets.load_dataset("json", data_files="hf://buckets/admin/runs/rows/train.jsonl", split="train")))
"""


def test(c):
    c.hf("buckets", "create", "admin/runs")
    for rows in 10, 25:
        c.hf("sync", c.folder("rows", {"train.jsonl": b'{"a": 1}\n' * rows}), "hf://buckets/admin/runs/rows")
        got = int(last_line(ml(c, LOAD, prelude="", home=None if CONTROL else "reader")))
    return got == rows, f"the bucket has {rows} rows, and load_dataset gave {got}"


main(test, Cluster(*LEAST))
