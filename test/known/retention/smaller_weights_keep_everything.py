"""`retain --last 2` keeps every checkpoint of a job whose weights once became smaller, if it uploads a result after each push.

The first version has twice the size, as when a job goes from fp32 to bf16. --control keeps one size."""

import os

from rig import CONTROL, SMALL, Cluster, main


def test(c):
    repo, commits = "admin/run", []
    for step in range(10):
        size = 600_000 if step == 0 and not CONTROL else 300_000
        commits.append(c.granary("push", repo, c.folder("job", {"model.pt": os.urandom(size)})).stdout.strip())
        c.commit(repo, {"metrics.json": b'{"step": %d}' % step})
    said = c.granary("retain", repo, "--last", "2").out
    c.granary("gc")
    left = sum(c.get(repo, "model.pt", commit)[0] == 200 for commit in commits)
    return left <= 5, f"{left} of 10 checkpoints are left. {said}"


main(test, Cluster(*SMALL))
