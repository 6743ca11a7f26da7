"""A control node stays within its --memory, and one user cannot stall the hub. Two batches of a bucket, both within the limits, make the
leader allocate 6 GB when it looks for weights to recode. The script kills a control node at one and a half times its --memory, as the kernel
would at the limit itself. Each next leader then does the same. --control gives the second batch's paths no step numbers."""

import json
import os
import time

from rig import CONTROL, Deployment, main, may_miss
from rig.calls import ok
from rig.nodes import Kernel

LIMIT = 1024  # MiB, which the Deployment gives each control node


def test(c):
    c.setup()
    api = c.api()
    api.create_bucket("admin/runs")

    def add(paths):
        api.batch_bucket_files("admin/runs", add=[(os.urandom(256 << 10), "upload")])
        file = next(iter(api.get_bucket_paths_info("admin/runs", ["upload"]))).xet_hash
        lines = [json.dumps({"type": "addFile", "path": path, "xetHash": file}) for path in paths]
        ok(c.http("/api/buckets/admin/runs/batch", "\n".join(lines).encode(), headers={"Content-Type": "application/x-ndjson"}))

    with Kernel(c, "control", LIMIT * 3 // 2) as kernel:
        add([f"embeddings/part-{i}.pt" for i in range(4096)])
        add([f"{'part' if CONTROL else 'step'}-{i}/model.pt" for i in range(10_000)])
        c.placed()
        c.granary("gc", check=False, timeout=30)  # or wait five minutes
        end = time.time() + 40
        while time.time() < end and len(kernel.killed) < 3:
            time.sleep(0.5)
    status = c.http("/api/whoami-v2", timeout=15)[0]
    return (
        not kernel.killed,
        f"control nodes with --memory={LIMIT}MiB reached {kernel.peak} MiB; killed for that: {kernel.killed}; a request then got {status or 'no answer'}",
    )


main(may_miss(test), Deployment(hosts=30))
