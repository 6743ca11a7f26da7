"""`retain --last 2` must keep two checkpoints of a job, beside the weights that are in best/ now.

The job copies each step's weights to best/ in a commit of its own. With --control it does so in the step's commit."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    saved = []
    for _ in range(6):
        data = os.urandom(200_000)
        saved.append(c.commit(repo, {"model.pt": data, **({"best/model.pt": data} if CONTROL else {})}).oid)
        if not CONTROL:
            c.commit(repo, {"best/model.pt": data})
    c.granary("gc")
    kept = sum(c.get(repo, "model.pt", commit)[0] == 200 for commit in saved)
    return kept <= 2, f"{kept} of {len(saved)} checkpoints stay"


main(may_miss(test), Cluster(*LEAST))
