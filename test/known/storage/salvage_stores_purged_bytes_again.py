"""A salvage stores a purged file's chunks again, so that their time on the hosts starts anew.

Two files share a bundle. One is purged, and compaction writes the bundle without it. The new generation loses its shards while the old
one still waits out its grace. The hub saves the remaining file from the old one, and must not bring the purged chunks back with it.
With --control no shard is lost."""

import os
import random
import time

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.stored import gc, lost_paths, purge, shards_of


def test(c):
    repo, draw = "admin/m", random.Random(1)
    files = {"kept.bin": draw.randbytes(1 << 20), "secret.bin": draw.randbytes(2 << 20)}
    c.hf("upload", repo, c.folder("up", files), ".")
    c.holders(repo, "kept.bin")

    def bundle():
        return c.bundles(repo, "kept.bin")[0]

    def is_compacted():
        time.sleep(1)
        gc(c)
        return bundle()["generation"] != whole["generation"]

    if (whole := bundle())["size"] < 3 << 20:
        raise Missed("the files do not share a bundle")
    purge(c, repo, lambda f: f.filename == "secret.bin")
    until("the compaction", is_compacted, 40)
    compacted = bundle()
    c.sim("drop-caches")
    if not CONTROL:
        for path in shards_of(c, compacted["generation"]):
            os.remove(path)
    if lost_paths(c):
        raise Missed("the old generation had gone already")
    c.placed()
    sizes = [b["size"] for b in (whole, compacted, bundle())]
    return sizes[2] < 2 << 20, f"the remaining file's bundle at first, after the compaction, and in the end: {sizes} bytes"


main(may_miss(test), Cluster(*LEAST, "--gc-grace=4s", "--host-lost-after=3s"))
