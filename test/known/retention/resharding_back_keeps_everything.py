"""`retain --last 2` keeps every whole push for good, once a job has gone from two shards to three and back.

--control stays with three."""

import os

from rig import CONTROL, SMALL, Cluster, main


def test(c):
    repo, pushes = "admin/run", []
    for step, shards in enumerate([2, 2, 3, 3] + [3 if CONTROL else 2] * 8):
        files = {f"pytorch_model-{i + 1:05}-of-{shards:05}.bin": os.urandom(600_000 // shards) for i in range(shards)}
        pushes.append((min(files), c.granary("push", repo, c.folder(f"job{step}", files), "--delete", "*").stdout.strip()))
    said = c.granary("retain", repo, "--last", "2").out
    c.granary("gc")
    left = sum(c.get(repo, *push)[0] == 200 for push in pushes[4:])
    return left <= 4, f"{left} of the last 8 whole pushes are left. {said}"


main(test, Cluster(*SMALL))
