"""`hf sync` must send a file that has changed, although it has the same size and is only half a second newer.

With --control it is an hour newer."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss


def test(c):
    c.api().create_bucket("admin/runs")
    folder = c.folder("run", {"latest.txt": b"step-100"})
    saved = os.path.getmtime(folder + "/latest.txt")
    c.hf("sync", folder, "hf://buckets/admin/runs")
    c.folder("run", {"latest.txt": b"step-200"})
    os.utime(folder + "/latest.txt", (saved + (3600 if CONTROL else 0.5),) * 2)
    c.hf("sync", folder, "hf://buckets/admin/runs")
    c.hf("cp", "hf://buckets/admin/runs/latest.txt", c.path("got"))
    got = open(c.path("got")).read()
    return got == "step-200", f"the sync of step-200 exited 0, and the bucket has {got}"


main(may_miss(test), Cluster(*LEAST))
