"""In a duplicate, purging the first step stores every other step whole, and none is ever recoded.

A run of eight steps is duplicated, and the original deleted. The duplicate's first step is purged, and cleanup passes run.
The other seven should again take little more than one. With --control the purge is in the original, and there is no duplicate."""

import hashlib
import time

from rig import CONTROL, LEAST, Cluster, Missed, main
from rig.stored import gc
from rig.weights import versions

PATH, SIZE = "model.safetensors", 4 << 20


def test(c):
    repo, steps, api = "admin/run", versions(SIZE, 8), c.api()
    for data in steps:
        c.push(repo, PATH, data)
        c.placed()
    before = c.status()["unique_bytes"] / SIZE
    if before > 2:
        raise Missed("the steps are no patches")
    if not CONTROL:
        api.duplicate_repo(repo, "admin/copy")
        api.delete_repo(repo)
        repo = "admin/copy"

    first = [f for f in api.list_lfs_files(repo) if f.file_oid == hashlib.sha256(steps[0]).hexdigest()]
    api.permanently_delete_lfs_files(repo, first, rewrite_history=False)
    for _ in range(5):
        gc(c)
        time.sleep(15)
    status = c.status()
    after = status["unique_bytes"] / SIZE
    return (
        after < 4,
        f"eight steps took {before:.1f} times one; five passes after the purge seven take {after:.1f}, with {status['patches']['bundles']} patches",
    )


main(test, Cluster(*LEAST, "--gc-grace=10s"))
