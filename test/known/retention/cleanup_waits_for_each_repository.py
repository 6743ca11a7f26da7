"""While the hosts hang and the caches are cold, a cleanup pass waits 30 s for each repository that has a checkpoint to purge.

--control leaves the hosts healthy."""

import os
import time

from rig import CONTROL, SMALL, Cluster, main


def test(c):
    for repo in ["admin/a", "admin/b", "admin/c"] * 2:
        c.granary("push", repo, c.folder("job", {"model.pt": os.urandom(300_000)}))
    c.placed()
    c.granary("retain", "admin", "--last", "1")
    c.sim("drop-caches")
    if not CONTROL:
        c.sim("set", "host", "--stall", "1")
    start = time.time()
    gc = c.granary("gc", check=False, timeout=30)
    return gc.returncode == 0, f"gc exited {gc.returncode} after {time.time() - start:.1f} s: {gc.out}"


main(test, Cluster(*SMALL))
