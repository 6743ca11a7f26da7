"""docs/architecture.md: when staging is full, uploads slow down and take turns. A stager holds room for a waiting upload only against
bundles that are at least 16 MiB shorter. So one job's files of 9 MiB take the room as it comes free, and another user's upload of
24 MiB through another gateway never gets in. With --control both use the same gateway."""

import os
import threading
import time

from rig import CONTROL, Cluster, Missed, finish, hf, main, may_miss, until, wait
from rig.nodes import metric

EACH, LARGE, JOBS, TIMES, PATIENCE = 9 << 20, 24 << 20, 8, 8, 45


def test(c):
    ann, bob, sent, over = c.user("ann"), c.user("bob"), [], threading.Event()
    c.sim("set", "host", "--bandwidth=800kB")  # 8 MB of data a second

    def collect(job):
        while not over.is_set():
            folder = c.folder(f"out{job}", {f"part-{job}.parquet": os.urandom(EACH)})
            if finish(c.spawn([c.binary, "push", "ann/rows", folder], token=ann, home=f"ann{job}"), 120)[0] == 0:
                sent.append(EACH)

    def waiting(gateway):
        return metric(c, [f"gateway-{gateway}"], "granary_staging_waiting_bundles")

    jobs = [threading.Thread(target=collect, args=(i,), daemon=True) for i in range(JOBS)]
    for job in jobs:
        job.start()
    try:
        if not wait(lambda: waiting(0), 25):
            raise Missed("the files came too slowly to fill staging")
        folder = c.folder("bob", {"data.parquet": os.urandom(LARGE)})
        upload = c.spawn(hf("upload", "bob/data", folder), token=bob, endpoint=c.gateways[0 if CONTROL else 1])
        until("bob's upload to wait", lambda: CONTROL or waiting(1) or upload.poll() is not None, 15)
        before = sum(sent)
        wait(lambda: upload.poll() is not None or sum(sent) - before > TIMES * LARGE, PATIENCE)
        code, meanwhile = upload.poll(), sum(sent) - before
    finally:
        over.set()
        while any(job.is_alive() for job in jobs):
            for child in list(c.children):
                child.kill()
            time.sleep(0.1)
    if code is None and meanwhile <= TIMES * LARGE:
        raise Missed("staging drained too slowly")
    outcome = "had not ended" if code is None else f"exited {code}"
    return code == 0, f"bob's upload of {LARGE >> 20} MiB {outcome} when ann had committed {meanwhile >> 20} MiB more"


main(may_miss(test), Cluster("--controls=1", "--stagers=3", "--gateways=2", "--staging-size=128MiB"))
