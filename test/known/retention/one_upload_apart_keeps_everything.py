"""`retain --last 2` keeps every whole push for good, if the repository's first two files were once uploaded one by one.

--control uploads them together."""

import os

from rig import CONTROL, SMALL, Cluster, main

NAMES = ("model.pt", "optimizer.pt")


def save(c):
    return c.folder("job", {name: os.urandom(300_000) for name in NAMES})


def test(c):
    repo, folder = "admin/run", save(c)
    for name in ["."] if CONTROL else NAMES:
        c.hf("upload", repo, os.path.join(folder, name), name)
    commits = [c.granary("push", repo, save(c)).stdout.strip() for _ in range(10)]
    said = c.granary("retain", repo, "--last", "2").out
    c.granary("gc")
    left = sum(c.get(repo, "model.pt", commit)[0] == 200 for commit in commits)
    return left <= 4, f"{left} of 10 whole pushes are left. {said}"


main(test, Cluster(*SMALL))
