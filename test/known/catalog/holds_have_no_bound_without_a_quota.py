"""A bucket with one file of 1 MB holds every version that the file has had for six hours, if its owner has no quota.

With --control the owner has a quota, and cleanup ends the oldest holds.
"""

import os

from rig import CONTROL, SMALL, Cluster, main

VERSIONS, SIZE = 12, 1_000_000


def test(c):
    api = c.api()
    api.create_bucket("admin/runs")
    if CONTROL:
        c.granary("quota", "admin", 3 * SIZE)
    for _ in range(VERSIONS):
        api.batch_bucket_files("admin/runs", add=[(os.urandom(SIZE), "last.bin")])
    c.granary("gc", check=False)
    kept = c.status()["logical_bytes"]
    return kept < VERSIONS * SIZE, f"after a cleanup pass the hub keeps {kept} bytes for a bucket of {SIZE}"


main(test, Cluster(*SMALL, "--controls=1"))
