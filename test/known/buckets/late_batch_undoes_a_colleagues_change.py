"""A batch whose process has been killed must not undo what a colleague has saved since.

Ann's `hf buckets rm` is asked for its batch again, and a proxy holds that second try. She ends the command, and Bob saves a new file at
the path. The proxy then delivers the batch. With --control it holds the first try."""

import threading

from rig import CONTROL, LEAST, Cluster, Missed, hf, main, may_miss, until
from rig.proxies import client_proxy


def test(c):
    c.granary("org", "add", "lab")
    ann, bob = c.user("ann", "lab"), c.api(c.user("bob", "lab"))
    bob.create_bucket("lab/runs")
    bob.batch_bucket_files("lab/runs", add=[(b"old", "last.ckpt")])
    tries, held, release, delivered = [], threading.Event(), threading.Event(), threading.Event()

    def before(_, path):
        if "/batch" in path:
            tries.append(path)
            if len(tries) == (1 if CONTROL else 2):
                held.set()
                release.wait()

    def after(*_):
        if release.is_set():
            delivered.set()
        return True

    job = c.spawn(hf("buckets", "rm", "lab/runs/last.ckpt", "-y"), token=ann, endpoint=client_proxy(c.endpoint, before, after))
    until("the batch", lambda: held.is_set() or job.poll() is not None, 40)
    if not held.is_set():
        raise Missed(f"the command ended after {len(tries)} tries")
    job.kill()
    job.wait()
    bob.batch_bucket_files("lab/runs", add=[(b"Bob's, the later", "last.ckpt")])
    release.set()
    until("the late batch's answer", delivered.is_set, 30)
    left = [entry.path for entry in bob.list_bucket_tree("lab/runs")]
    return left == ["last.ckpt"], f"Bob saved last.ckpt after Ann's command was killed, and the bucket has {left}"


main(may_miss(test), Cluster(*LEAST, "--hosts=0"))
