"""With the base only on stalled hosts, a push waits 45 s for it, where the manual says 15 s.

The script takes over 35 s for the fault. --control leaves the hosts alone."""

import time

from rig import CONTROL, LEAST, Cluster, main, may_miss, weights


def test(c):
    def push(step, data):
        return c.granary("push", "admin/run", c.folder(step, {"model.safetensors": weights.safetensors(data)}), home="trainer")

    first = weights.first(4 << 20)
    second = weights.trained(first, 1)
    push("step-1", first)
    c.placed()
    c.sim("drop-caches")
    if not CONTROL:
        c.sim("set", *c.names("host"), "--stall=1")
    start = time.time()
    push("step-2", second)
    took = time.time() - start
    return took < 35, f"a push of 4 MiB took {took:.0f} s"


main(may_miss(test), Cluster(*LEAST))
