"""Two equal new files in one upload must take the room of one. With --control the second comes in a later upload."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss
from rig.stored import on_hosts

SIZE = 16_000_000


def test(c):
    data = os.urandom(SIZE)
    if CONTROL:
        c.push("admin/m", "a.h5", data)
    c.hf("upload", "admin/m", c.folder("model", {"a.h5": data, "b.h5": data}), ".")
    c.placed()
    copies = on_hosts(c) * 1e6 / (3 * SIZE)
    return copies < 1.2, f"the hosts have the shards of {copies:.2f} copies"


main(may_miss(test), Cluster(*LEAST))
