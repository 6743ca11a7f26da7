"""A process's first batch must not delete a file that a colleague has saved after that process was killed.

A proxy holds the first try of Ann's `hf sync --delete`, and she ends the command. Bob saves the file again, with the same bytes. The proxy
then delivers the batch. With --control Bob's bytes differ."""

import os
import threading

from rig import CONTROL, LEAST, Cluster, RigError, finish, hf, main, may_miss, until
from rig.proxies import client_proxy


def test(c):
    c.granary("org", "add", "lab")
    ann, bob = c.user("ann", "lab"), c.api(c.user("bob", "lab"))
    bob.create_bucket("lab/runs")
    bob.batch_bucket_files("lab/runs", add=[(b"settings", "config.json")])
    held, release, delivered = threading.Event(), threading.Event(), threading.Event()

    def before(_, path):
        if "/batch" in path:
            held.set()
            release.wait()

    def after(*_):
        if release.is_set():
            delivered.set()
        return True

    os.mkdir(c.path("empty"))
    job = c.spawn(hf("sync", c.path("empty"), "hf://buckets/lab/runs", "--delete"), token=ann, endpoint=client_proxy(c.endpoint, before, after))
    until("the batch", lambda: held.is_set() or job.poll() is not None, 40)
    if not held.is_set():
        raise RigError("the sync sent no batch: " + finish(job)[1][-300:])
    job.kill()
    job.wait()
    bob.batch_bucket_files("lab/runs", add=[(b"other settings" if CONTROL else b"settings", "config.json")])
    release.set()
    until("the late batch's answer", delivered.is_set, 30)
    left = [entry.path for entry in bob.list_bucket_tree("lab/runs")]
    return left == ["config.json"], f"Bob saved config.json after Ann's sync was killed, and the bucket has {left}"


main(may_miss(test), Cluster(*LEAST, "--hosts=0"))
