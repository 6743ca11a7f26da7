"""docs/space.md: a stock client never waits for a base. docs/architecture.md: a push's new bytes do not depend on the hosts. Here the
stock client's own base is kept on a stager, but other users' `granary push` have theirs read from slow hosts. Those hold the stager's memory
for coding while they wait, so the stock upload stands still for 30 s. --control leaves the other users out, with the hosts as slow."""

import time

from rig import CONTROL, Cluster, Missed, main, may_miss, weights
from rig.stored import keeper

USERS = 8


def test(c):
    c.granary("org", "add", "lab")
    big = weights.first(60 << 20)
    base = c.folder("base", {"model.safetensors": weights.safetensors(big)})
    c.granary("push", "lab/big", base)
    stager = keeper(c, "lab/big", "model.safetensors")
    tuned = [
        (c.user(f"user{i}", "lab"), c.folder(f"tuned-{i}", {"model.safetensors": weights.safetensors(weights.trained(big, i, 0.002))}))
        for i in range(USERS)
    ]
    c.sim("drop-caches")  # as when the base is older than the stagers' kept copies

    bob = c.user("bob")
    for i in range(30):
        small, repo = weights.first(4 << 20, 100 + i), f"bob/m{i}"
        c.push(repo, "model.safetensors", weights.safetensors(small), token=bob)
        if keeper(c, repo, "model.safetensors") == stager:
            break
    else:
        raise Missed("no base of bob's came to that stager")

    def upload(step):
        data, began = weights.safetensors(weights.trained(small, step)), time.time()
        c.push(repo, "model.safetensors", data, token=bob)
        return time.time() - began

    c.sim("set", "host", "--bandwidth=200kB")
    alone = upload(1)
    for i, (token, folder) in enumerate([] if CONTROL else tuned):
        c.spawn([c.binary, "push", "lab/big", folder, "--base", base, f"--revision=try-{i}"], token=token)
    time.sleep(4)
    beside = upload(2)
    return (
        beside < alone + 10,
        f"`hf upload` of 4 MiB, whose base a stager keeps, took {alone:.1f} s at first and {beside:.1f} s {'later' if CONTROL else 'beside pushes that wait for hosts'}",
    )


main(may_miss(test), Cluster("--stagers=3", "--gateways=1", "--stager-memory=4GiB", "--gateway-memory=8GiB"))
