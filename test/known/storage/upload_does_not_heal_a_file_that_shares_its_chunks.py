"""Uploading a lost file again does not heal a later version that reuses its chunks, although the hub then has every one of them.

A file is uploaded beside another, and so shares its bundle. Its second version has more rows at the end, and sends only those. The first
bundle loses its shards, and both of its files are uploaded again, one at a time. The manual says that the hub looks for a lost
file's chunks in later uploads, and stores the file again if it finds them all.
With --control the two files came one at a time at first too."""

import os
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, wait
from rig.stored import lost_paths, shards_of


def test(c):
    repo, draw = "admin/m", random.Random(1)
    first = {"rows-1.bin": draw.randbytes(2 << 20), "other.bin": draw.randbytes(500_000)}
    if CONTROL:
        for path, data in first.items():
            c.push(repo, path, data)
    else:
        c.hf("upload", repo, c.folder("first", first), ".", home="pusher")
    c.push(repo, "rows-2.bin", first["rows-1.bin"] + draw.randbytes(500_000))
    c.holders(repo, "rows-2.bin")
    shared = c.bundles(repo, "rows-1.bin")[0]["generation"]
    if shared not in [b["generation"] for b in c.bundles(repo, "rows-2.bin")]:
        raise Missed("the second version does not reuse the first")

    c.sim("drop-caches")
    for path in shards_of(c, shared):
        os.remove(path)
    if "rows-2.bin" not in lost_paths(c):
        raise Missed("a cache has saved the bundle")
    for path, data in first.items():
        c.hf("upload", repo, os.path.join(c.folder("again", {path: data}), path), path)
    wait(lambda: not lost_paths(c), 10, 2)
    lost = lost_paths(c)
    return not lost, f"both files of the lost bundle were uploaded again, and fsck calls these lost: {lost}"


main(may_miss(test), Cluster(*LEAST, "--host-lost-after=3s"))
