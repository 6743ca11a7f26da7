"""The mirror has a model's `main` and its `fp16` branch, 4 MB each, under a quota of 11 MB. The upstream then edits main's README.
That is refused for the quota at every check, so main stays at its old commit. --control never reads `fp16`, but another model of that size."""

import os

from rig import CONTROL, SMALL, Cluster, RigError, main, say, wait
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    c.granary("quota", "mirror", "11MB")
    full, half = Large(os.urandom(4_000_000)), Large(os.urandom(4_000_000))
    other = "org/other" if CONTROL else "org/model"
    up.put("org/model", {"w.bin": full, "README.md": b"old"})
    up.put(other, {"w.bin": half, "README.md": b"old"}, ref="fp16")
    if c.get("org/model", "w.bin") != (200, full) or c.get(other, "w.bin", "fp16") != (200, half):
        raise RigError("the models were not mirrored")
    new = up.put("org/model", {"w.bin": full, "README.md": b"new"})
    arrived = wait(lambda: c.get("org/model", "README.md") == (200, b"new"), 30, 1)
    say(c.granary("space", "mirror", check=False).out)
    status, body = c.get("org/model", "README.md", new)
    return arrived, f"after 15 refreshes main has the {'new' if arrived else 'old'} README; by commit id: {status} {body[:200].decode()}"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url, "--mirror-refresh=2s"))
