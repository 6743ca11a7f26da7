"""`retain --last 3` keeps every checkpoint of a job that commits as Trainer does, if its output folder has a picture that changes.

Nothing is lost, and `gc` names the branch. --control leaves the picture out."""

import os

from rig import CONTROL, Cluster, main


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "3")
    commits = []
    for _ in range(8):
        weights = os.urandom(400_000)
        c.commit(repo, {"model.safetensors": weights} | ({} if CONTROL else {"plot.png": bytes(1) + os.urandom(10_000)}))
        commits.append(c.commit(repo, {"last-checkpoint/model.safetensors": weights, "last-checkpoint/optimizer.pt": os.urandom(800_000)}).oid)
    c.granary("gc")
    left = sum(c.get(repo, "last-checkpoint/optimizer.pt", commit)[0] == 200 for commit in commits)
    return left <= 4, f"{left} of 8 checkpoints are left"


main(test, Cluster("--stagers=3"))
