"""The Rust client replaces a bucket's weights with others of the same size. It gives a file's time in seconds, which the hub takes
for milliseconds, so the file dates from 1970. `hf sync` then exits 0 and keeps the old weights. With --control `hf cp` replaces them."""

import os
import time

from rig import CONTROL, LEAST, Cluster, main
from rig.hub import VENVS
from rig.script import read


def test(c):
    c.api().create_bucket("admin/runs")
    for minutes in 0, 10:
        data = os.urandom(1 << 20)
        saved = os.path.join(c.folder("out", {"model.bin": data}), "model.bin")
        os.utime(saved, (time.time() + 60 * minutes,) * 2)
        if CONTROL:
            c.hf("cp", saved, "hf://buckets/admin/runs/model.bin")
        else:
            c.run([VENVS + "/rust/bin/rust-client", "bucket-put", "admin/runs", saved, "model.bin"])
        c.hf("sync", "hf://buckets/admin/runs", c.path("served"))
    [listed] = c.api().list_bucket_tree("admin/runs")
    right = read(c.path("served", "model.bin")) == data
    return right, f"the sync left the {'new' if right else 'old'} weights, and the bucket dates them {listed.mtime}"


main(test, Cluster(*LEAST, "--hosts=0"))
