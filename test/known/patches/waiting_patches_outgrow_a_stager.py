"""docs/limits.md: a stager gives a twelfth of its --memory to pushed patches. But it reads each patch that a gateway passes on before it
reserves anything, and all patches on one base go to the same stager. Here users push fine-tunes of a base that must come from slow hosts,
and the waiting requests take that stager far beyond its --memory. --control pushes as many fine-tunes, with tiny patches."""

import random
import time

from rig import CONTROL, Cluster, main, may_miss, weights
from rig.nodes import memory
from rig.stored import keeper

LIMIT, USERS = 512, 36


def tuned(data, seed):
    """Redraws the last five bits of each weight."""
    data, low = bytearray(data), data[::2]
    noise = random.Random(seed).randbytes(len(low)).translate(bytes(i % 32 for i in range(256)))
    data[::2] = (int.from_bytes(low, "big") ^ int.from_bytes(noise, "big")).to_bytes(len(low), "big")
    return bytes(data)


def test(c):
    c.granary("org", "add", "lab")
    data = weights.first(60 << 20)
    base = c.folder("base", {"model.safetensors": weights.safetensors(data)})
    c.granary("push", "lab/m", base)
    stager = keeper(c, "lab/m", "model.safetensors")
    jobs = [
        (
            c.user(f"user{i}", "lab"),
            c.folder(f"tuned-{i}", {"model.safetensors": weights.safetensors(weights.trained(data, i, 0.001) if CONTROL else tuned(data, 1 + i))}),
        )
        for i in range(USERS)
    ]
    c.sim("drop-caches")  # as when the base is older than the stagers' kept copies
    c.sim("set", "host", "--bandwidth=200kB")
    pid = c.pid(stager)
    before = memory(pid)
    for i, (token, folder) in enumerate(jobs):
        c.spawn([c.binary, "push", "lab/m", folder, "--base", base, f"--revision=try-{i}"], token=token, endpoint=c.gateways[i % 2])
    end = time.time() + 28
    while time.time() < end and memory(pid) < 3 * LIMIT:
        time.sleep(0.5)
    peak = memory(pid)
    return peak <= LIMIT * 5 // 4, f"{USERS} pushes took a stager with --memory={LIMIT}MiB from a peak of {before} MiB to {peak} MiB"


main(may_miss(test), Cluster("--stagers=3", "--gateways=2", f"--stager-memory={LIMIT}MiB", "--gateway-memory=8GiB"))
