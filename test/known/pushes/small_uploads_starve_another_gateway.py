"""docs/limits.md: no user stalls the hub for the others. But only a gateway's own uploads wait in its line, and a stager holds room for a large
upload only against packs. So while staging is full, one job's bundles of up to 8 MiB take each bit of room as it comes free, and another user's
upload of 20 MiB through another gateway never gets in. With --control both use the same gateway."""

import os
import threading

from rig import CONTROL, Cluster, Missed, finish, main, may_miss, say, wait
from rig.calls import timed

SMALL, LARGE, JOBS, PATIENCE = 4 << 20, 20 << 20, 4, 25


def test(c):
    ann, bob, sent, over = c.user("ann"), c.user("bob"), [], threading.Event()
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
        if not wait(lambda: staged() > 95 << 20, 20):
            raise Missed("the files came too slowly to fill staging")
        say(f"staging is nearly full after {len(sent)} files")
        before, folder = sum(sent), c.folder("bob", {"data.parquet": os.urandom(LARGE)})
        how = {"token": bob, "endpoint": c.gateways[0 if CONTROL else 1], "check": False, "timeout": PATIENCE}
        upload, took = timed(lambda: c.hf("upload", "bob/data", folder, **how))
        meanwhile = sum(sent) - before
    finally:
        over.set()
        c.sim("reset", "host")
        for job in jobs:
            job.join()
    return upload.returncode == 0 or meanwhile < 4 * LARGE, (
        f"bob's upload of {LARGE >> 20} MiB {'ended' if upload.returncode == 0 else 'had not ended'} after {took:.0f} s. "
        f"Meanwhile ann committed {meanwhile >> 20} MiB"
    )


main(may_miss(test), Cluster("--controls=1", "--stagers=3", "--gateways=2", "--staging-size=128MiB"))
