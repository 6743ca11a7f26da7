"""docs/buckets.md: a batch of the Python client that comes late undoes no later change.

A proxy holds a process's first batch, and the process is killed. A colleague then saves a newer file at that path, and the batch arrives.
With --control the newer file comes from the same user."""

import threading

from rig import CONTROL, LEAST, Cluster, main, may_miss, python, until
from rig.calls import ok
from rig.proxies import client_proxy

SAVE = 'batch_bucket_files("lab/runs", add=[(sys.argv[1].encode(), "last")])'


@may_miss
def test(c):
    c.granary("org", "add", "lab")
    alice, bob = c.user("alice", "lab"), c.user("bob", "lab")
    c.api(alice).create_bucket("lab/runs")
    held, goes_on, answered = threading.Event(), threading.Event(), threading.Event()

    def before(_, path):
        if "/batch" in path:
            held.set()
            goes_on.wait()

    def after(_, path):
        if "/batch" in path:
            answered.set()
        return "/batch" not in path

    job = c.spawn(python(SAVE, "older"), token=alice, endpoint=client_proxy(c.endpoint, before, after))
    until("the batch", held.is_set)
    job.kill()
    job.wait()
    c.python(SAVE, "newer", token=alice if CONTROL else bob)
    goes_on.set()
    until("the late batch", answered.is_set)
    got = ok(c.http("/buckets/lab/runs/resolve/last")).decode()
    return got == "newer", f"the path has the {got} file"


main(test, Cluster(*LEAST, "--hosts=0"))
