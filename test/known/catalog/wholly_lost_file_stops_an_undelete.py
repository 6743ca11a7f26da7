"""One file of a deleted repository has lost all its shards, and the control nodes restart. `undelete` must bring the other back.

With --control one shard is left."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, until, wait
from rig.nodes import kill
from rig.stored import shards_of


def test(c):
    c.push("admin/m", "lost.bin")
    c.push("admin/m", "sound.bin")
    c.holders("admin/m", "lost.bin")
    shards = shards_of(c, c.bundles("admin/m", "lost.bin")[0]["generation"])
    c.sim("drop-caches")
    for path in shards[1:] if CONTROL else shards:
        os.remove(path)
    until("fsck to find the loss", lambda: "1 lost" in c.granary("fsck", "--deep", check=False).out)
    c.api().delete_repo("admin/m")
    kill(c, *c.names("control"))
    c.sim("start", *c.names("control"))
    until("the hub to answer", lambda: c.granary("gc", check=False).returncode == 0)
    c.granary("fsck", check=False)
    tries = []
    wait(lambda: tries.append(c.granary("undelete", "admin/m", check=False)) or tries[-1].returncode == 0, 90 if CONTROL else 6, 1)
    return tries[-1].returncode == 0, f"undelete exited {tries[-1].returncode}: {tries[-1].out[-300:]}"


main(may_miss(test), Cluster(*LEAST))
