"""`granary import` exits 0 without healing a file that it had brought, and that has been lost since.

The manual says that uploading a lost file again with any client heals it.
With --control the second import goes to another name."""

import os
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss
from rig.stored import lost_paths, shards
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    commit = up.put("org/model", {"config.json": b"{}", "model.bin": Large(random.Random(1).randbytes(1 << 20))})
    refs = {"branches": [{"name": "main", "ref": "refs/heads/main", "targetCommit": commit}], "tags": []}
    answers = {"/api/models/org/model": {"id": "org/model", "sha": commit}, "/api/models/org/model/refs": refs}
    up.fault = lambda h: h.path in answers and h.answer(200, answers[h.path])
    c.granary("import", "org/model", "--from", up.url, "--to", "admin/m")
    c.holders("admin/m", "model.bin")
    c.sim("drop-caches")
    for path in shards(c):
        os.remove(path)
    if not lost_paths(c):
        raise Missed("a cache has saved the file")
    again = c.granary("import", "org/model", "--from", up.url, "--to", "admin/other" if CONTROL else "admin/m")
    lost = lost_paths(c)
    return not lost, f"the second import exited 0, and fsck calls these lost: {lost}; it said: {again.out[-200:]}"


main(may_miss(test), Cluster(*LEAST, "--host-lost-after=3s"))
