"""`retain --last 2` keeps every whole push for good, if two pictures beside the weights have changed in different pushes.

They take turns only in the first three pushes. --control changes both each time."""

import os

from rig import CONTROL, SMALL, Cluster, main


def test(c):
    repo, commits = "admin/run", []
    alone = {} if CONTROL else {1: ["loss.png"], 2: ["eval.png"]}
    for step in range(10):
        plots = {name: bytes(1) + os.urandom(9_000) for name in alone.get(step, ["loss.png", "eval.png"])}
        commits.append(c.granary("push", repo, c.folder("job", {"model.pt": os.urandom(1 << 20)} | plots)).stdout.strip())
    said = c.granary("retain", repo, "--last", "2").out
    c.granary("gc")
    left = sum(c.get(repo, "model.pt", commit)[0] == 200 for commit in commits)
    return left <= 4, f"{left} of 10 whole pushes are left. {said}"


main(test, Cluster(*SMALL))
