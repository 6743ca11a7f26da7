"""`hf sync` from a bucket downloads nothing if the first file that it listed is deleted just afterwards, although that file is held.

A trainer rotates its checkpoints in one batch: it adds step-300 and deletes step-100, which sorts first. The batch comes between
the sync's listing and its download. With --control it deletes step-200, which the sync has listed too, and still gets.
"""

import os

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.proxies import client_proxy


def test(c):
    api, rotated = c.api(), []
    listed = {f"step-{n}/model.bin": os.urandom(1 << 20) for n in (100, 200)}
    api.create_bucket("admin/runs")
    api.batch_bucket_files("admin/runs", add=[(data, path) for path, data in listed.items()])

    def after(_, path):
        if "/tree" in path and not rotated:
            api.batch_bucket_files("admin/runs", add=[(os.urandom(1 << 20), "step-300/model.bin")], delete=[sorted(listed)[CONTROL]])
            rotated.append(True)
        return True

    r = c.hf("sync", "hf://buckets/admin/runs", c.path("out"), endpoint=client_proxy(c.endpoint, after=after), check=False)
    if not rotated:
        raise RigError("the sync made no listing: " + r.out[-300:])
    got = [p for p, data in listed.items() if os.path.exists(c.path("out", p)) and open(c.path("out", p), "rb").read() == data]
    return r.returncode == 0 and len(
        got
    ) == 2, f"`hf sync` exited {r.returncode} with {len(got)} of the 2 files that it listed. {r.out[-260:] if r.returncode else ''}"


main(test, Cluster(*LEAST))
