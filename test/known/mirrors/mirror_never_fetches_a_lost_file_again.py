"""A mirror never fetches a lost file again, although the upstream has it, and nobody may upload to a mirror.

A mirrored model's weights lose their shards, and fsck names them. Readers then ask for them, for longer than --mirror-refresh.
With --control the mirror's repository is deleted first."""

import os
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, wait
from rig.stored import lost_paths, shards
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    data = Large(random.Random(1).randbytes(1 << 20))
    up.put("org/model", {"config.json": b"{}", "model.bin": data})
    c.hf("download", "org/model")
    (copy,) = c.api().list_models(author="mirror")
    c.holders(copy.id, "model.bin")
    c.sim("drop-caches")
    for path in shards(c):
        os.remove(path)
    if not lost_paths(c):
        raise Missed("a cache has saved the file")
    if CONTROL:
        c.api(c.granary("token", "create", "mirror").stdout.strip()).delete_repo(copy.id)
    served = wait(lambda: c.get("org/model", "model.bin", timeout=10) == (200, data), 120 if CONTROL else 20, 2)
    return served, f"the upstream is up and has the file; served: {served}; fsck calls these lost: {lost_paths(c)}"


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=2GiB", "--host-lost-after=3s", "--mirror-refresh=1s", "--upstream", up.url))
