"""docs/architecture.md: packs of patches take turns with large bundles. A stager makes packs leave room for a large upload that waits, but small
bundles from another gateway take that room. So the upload's turn never ends, and a third user's step with a patch of 200 kB waits with it.
With --control everybody uses the same gateway."""

import os
import threading
import time

from rig import CONTROL, Cluster, Missed, finish, hf, main, may_miss, wait
from rig.trainers import Trainer

SMALL, LARGE, JOBS, PATIENCE = 4 << 20, 20 << 20, 4, 20


def test(c):
    ann, bob, sent, over = c.user("ann"), c.user("bob"), [], threading.Event()
    other = c.gateways[0 if CONTROL else 1]
    trainer = Trainer(c, "cy/run", 16 << 20, token=c.user("cy"), endpoint=other)
    trainer.next()
    c.placed()
    trainer.save()
    c.sim("set", "host", "--bandwidth=800kB")  # 8 MB of data a second

    def collect(job):
        while not over.is_set():
            folder = c.folder(f"out{job}", {f"part-{job}.parquet": os.urandom(SMALL)})
            if finish(c.spawn([c.binary, "push", "ann/rows", folder], token=ann, home=f"ann{job}"), 120)[0] == 0:
                sent.append(SMALL)

    def staged():
        return max(n["used_bytes"] for n in c.status()["nodes"] if n["role"] == "stager")

    jobs = [threading.Thread(target=collect, args=(i,), daemon=True) for i in range(JOBS)]
    for job in jobs:
        job.start()
    try:
        if not wait(lambda: staged() > 95 << 20, 15):
            raise Missed("the files came too slowly to fill staging")
        c.spawn(hf("upload", "bob/data", c.folder("bob", {"data.parquet": os.urandom(LARGE)})), token=bob, endpoint=other)
        time.sleep(8)
        before = sum(sent)
        step = trainer.send(check=False, timeout=PATIENCE)
        meanwhile = sum(sent) - before
    finally:
        over.set()
        c.sim("reset", "host")
        for job in jobs:
            job.join()
    return step.returncode == 0 or meanwhile < 5 * LARGE, (
        f"cy's step {'ended' if step.returncode == 0 else 'had not ended'} after {step.took:.0f} s. Meanwhile ann committed {meanwhile >> 20} MiB"
    )


main(may_miss(test), Cluster("--controls=1", "--stagers=3", "--gateways=2", "--staging-size=128MiB"))
