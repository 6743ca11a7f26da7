"""`retain --last 2` must keep a job's last whole checkpoint, if its later steps each lack a piece.

The job sends its weights and its optimizer's moments apart, to different folders. With --control they share a folder."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss

PIECES = "a/model.pt", "a/moments.pt" if CONTROL else "b/moments.pt"


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    for _ in range(3):
        whole = {path: os.urandom(200_000) for path in PIECES}
        for path, data in whole.items():
            commit = c.commit(repo, {path: data}).oid
    for path in PIECES[::-1] * 2:  # four steps, each with one piece
        c.commit(repo, {path: os.urandom(200_000)})
    c.granary("gc")
    answers = {path: c.get(repo, path, commit) for path in whole}
    faults = [f"{path} of the last whole checkpoint answers {status}" for path, (status, body) in answers.items() if body != whole[path]]
    return not faults, "; ".join(faults) or "the job still has its last whole checkpoint"


main(may_miss(test), Cluster(*LEAST))
