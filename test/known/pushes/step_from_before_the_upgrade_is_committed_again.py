"""A step that is run again takes its branch back, if it was committed at version 6 and retention has taken its weights.

Version 7 knows a step by a table that the upgrade does not fill, though the step's own rows are still there. --control begins on this release.
"""

from rig import BIN, CONTROL, Deployment, RigError, finish, main, weights
from rig.earlier import sixth_release, upgrade

REPO = "admin/run"


def test(c):
    c.binary = BIN if CONTROL else sixth_release(c)
    c.setup()
    steps = [[weights.tensors() for _ in range(2)] for _ in range(4)]

    def push(step):
        ranks = []
        for rank, data in enumerate(steps[step]):
            folder = c.folder(f"step-{step}-rank-{rank}", {f"rank{rank}.safetensors": data})
            ranks.append(c.spawn([c.binary, "push", REPO, folder, f"--part={rank}/2", f"--step=step-{step}"]))
        return [finish(rank)[0] for rank in ranks]

    if any(push(step) != [0, 0] for step in range(len(steps))):
        raise RigError("a push failed")
    upgrade(c)
    c.granary("retain", REPO, "--last", 1)
    if "Purged" not in c.granary("gc").out:
        raise RigError("retention took nothing")
    codes = push(0)
    status, got = c.get(REPO, "rank0.safetensors")
    if status != 200:
        raise RigError(f"the download got {status}")
    now = [files[0] for files in steps].index(got)
    return now == len(steps) - 1, f"the ranks of step 0 were run again and exited with {codes}, and main is at step {now} of 0 to 3"


main(test, Deployment(hosts=1))
