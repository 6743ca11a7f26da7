"""`retain --last 2` must keep a job's last whole checkpoint, if a file of each later one is cut short.

That file had under a hundredth of the weights' size. With --control it is named as a trainer's state."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, weights

SMALL_FILE = "optimizer.pt" if CONTROL else "normalizer.pkl"


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    for step in range(1, 6):
        files = {f"step-{step}/model.safetensors": weights.tensors(4 << 20), f"step-{step}/{SMALL_FILE}": os.urandom(30_000 if step < 3 else 9000)}
        made = c.commit(repo, files, delete=[f"step-{step - 1}/"] if step > 1 else [])
        if step < 3:
            whole, commit = files, made.oid
    c.granary("gc")
    answers = {path: c.get(repo, path, commit) for path in whole}
    faults = [f"{path} of the last whole checkpoint answers {status}" for path, (status, body) in answers.items() if body != whole[path]]
    return not faults, "; ".join(faults) or "the job still has its last whole checkpoint"


main(may_miss(test), Cluster(*LEAST))
