"""`retain --last 2` must keep a job's last whole checkpoint, however often the job dies afterwards.

The job has always sent its two shards in one commit. It gains a third, which is to follow in a second commit, and dies each time
after the first. With --control the first commit has only one of the old shards, so that it does not look like a whole checkpoint."""

import os

from rig import CONTROL, Cluster, main


def shards(ranks):
    return {f"{rank}.safetensors": os.urandom(200_000) for rank in ranks}


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    for _ in range(3):
        whole = shards("ab")
        commit = c.commit(repo, whole).oid
    for _ in range(3):
        c.commit(repo, shards("a" if CONTROL else "ab"))
    c.granary("gc")
    answers = {path: c.get(repo, path, commit) for path in whole}
    faults = [f"{path} of the last whole checkpoint answers {status}" for path, (status, body) in answers.items() if body != whole[path]]
    return not faults, "; ".join(faults) or "the job still has its last whole checkpoint"


main(test, Cluster("--stagers=3"))
