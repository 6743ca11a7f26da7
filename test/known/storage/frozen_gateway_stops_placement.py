"""Bundles move on to the hosts whichever gateway has failed. If a gateway freezes while it passes trained weights to the stagers, they wait
for the rest without a limit, and hold their jobs' memory meanwhile. Uploads through the other gateway are then never placed.
--control kills the gateway at the same moment."""

import os
import signal
import time

from rig import CONTROL, Cluster, Missed, hf, main, may_miss, say, until, wait, weights
from rig.nodes import metric
from rig.stored import keeper

SIZE, EACH = 48 << 20, 3  # so many bundles take the room that a stager of 512 MiB has for jobs


def test(c):
    bases = {}
    for i in range(14):
        data = weights.first(SIZE, i)
        c.push(f"admin/m{i}", "model.safetensors", weights.safetensors(data))
        bases.setdefault(keeper(c, f"admin/m{i}", "model.safetensors"), (f"admin/m{i}", data))
        if len(bases) == 3:
            break
    else:
        raise Missed("some stager keeps no base")
    c.pushed.clear()
    steps = [
        (repo, c.folder(f"{stager}-{i}", {f"step-{i}.safetensors": weights.safetensors(weights.trained(data, i, 0.002))}))
        for stager, (repo, data) in bases.items()
        for i in range(EACH)
    ]

    c.sim("set", "stager", "--bandwidth=8MB")  # This only makes the moment long enough to hit.
    for repo, folder in steps:
        c.spawn(hf("upload", repo, folder, "."))
    gateway = c.names("gateway")[0]
    until("the uploads to arrive", lambda: metric(c, [gateway], "granary_staging_memory_bytes") > (len(steps) - 1) * SIZE, 40)
    time.sleep(2)
    os.kill(c.pid(gateway), signal.SIGKILL if CONTROL else signal.SIGSTOP)
    try:
        c.sim("reset", "stager")
        c.push("admin/data", "part.tar", size=40 << 20, endpoint=c.gateways[1])
        c.gateways.reverse()
        began = time.time()
        placed = wait(lambda: c.bundles("admin/data", "part.tar")[0]["state"] == "placed", 100, 1)
        took, hosts = time.time() - began, len(c.bundles("admin/data", "part.tar")[0]["hosts"])
        say("status:", c.status().get("warnings"))
    finally:
        if not CONTROL:
            os.kill(c.pid(gateway), signal.SIGKILL)
    later = placed or wait(lambda: c.bundles("admin/data", "part.tar")[0]["state"] == "placed", 20)
    return (
        placed,
        f"{took:.0f} s after an upload through the sound gateway, {hosts} of 30 idle hosts had its shards; placed once the other gateway was killed: {later}",
    )


main(may_miss(test), Cluster("--stagers=3", "--gateways=2", "--gateway-memory=8GiB"))
