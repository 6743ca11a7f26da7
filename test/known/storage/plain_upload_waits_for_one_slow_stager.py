"""A spare should take over from a slow stager. One of five has a link of 300 kB/s, while `hf sync` sends new files that resemble
nothing, so no base is involved. No upload should wait for it. --control slows none."""

import os
import time

from rig import CONTROL, Cluster, RigError, main


def sync(c, step, **how):
    folder, began = c.folder("out", {"state.dat": os.urandom(20 << 20)}), time.time()
    return c.hf("sync", folder, f"hf://buckets/admin/runs/{step}", **how).returncode, round(time.time() - began, 1)


def test(c):
    c.hf("buckets", "create", "admin/runs")
    _, usual = sync(c, "first")
    if not CONTROL:
        c.sim("set", "stager-0", "--bandwidth=300kB")
    times = []
    while sum(times) < 55 and len(times) < (4 if CONTROL else 30):
        code, took = sync(c, len(times), check=False, timeout=usual + 40)
        times.append(took)
        if code == 124:
            return False, f"`hf sync` took {times} s beside one slow stager, and the last was stopped; it took {usual} s before"
        if code:
            raise RigError(f"`hf sync` exited {code}")
    return True, f"`hf sync` took {times} s"


main(test, Cluster("--gateways=1"))
