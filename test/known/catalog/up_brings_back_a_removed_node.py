"""A stager that was drained and removed stays out of the cluster when `granary up` starts again.

With --control a host is removed instead.
"""

import time

from rig import CONTROL, Cluster, main


def test(c):
    name = "host-30" if CONTROL else "stager-3"

    def is_listed():
        return any(node["name"] == name for node in c.status()["nodes"])

    c.granary("drain", name)
    c.granary("remove", name)
    if is_listed():
        raise RuntimeError(f"{name} was not removed")
    c.end_nodes()
    c.start()
    for _ in range(10):
        if is_listed():
            return False, f"{name} was removed, and is in the cluster again after a restart of `up`"
        time.sleep(0.5)
    return True, f"{name} stayed out"


main(test, Cluster("--stagers=4", "--hosts=31"))
