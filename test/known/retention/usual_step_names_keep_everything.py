"""`retain --last 2` keeps every whole push of jobs whose files have the step in the middle of their names, as Composer's do.

--control puts the word "step" before each number."""

import os

from rig import CONTROL, SMALL, Cluster, main

NAMES = ("ep0-ba{}-rank0.pt", "checkpoint_{}_ema.pt", "optim_{}_rank0.pt", "model{}.pt")


def test(c):
    left = {}
    for job, pattern in enumerate(NAMES):
        repo, pushes = f"admin/run{job}", []
        for step in range(100, 700, 100):
            name = pattern.format(f"_step{step}" if CONTROL else step)
            pushes.append((name, c.granary("push", repo, c.folder(name, {name: os.urandom(100_000)}), "--delete", "*").stdout.strip()))
        c.granary("retain", repo, "--last", "2")
        c.granary("gc")
        left[pattern] = sum(c.get(repo, *push)[0] == 200 for push in pushes)
    return set(left.values()) == {2}, f"of 6 pushes each, these are left: {left}"


main(test, Cluster(*SMALL))
