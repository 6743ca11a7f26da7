"""`retain --last 2` must keep the last checkpoint that resumes, when later ones have an empty optimizer's state.

The layout is DeepSpeed's. Most of the model is frozen, so the state has under a hundredth of its size. From step 3 on the state is empty.
With --control it was a tenth of the model's size."""

import os

from rig import CONTROL, Cluster, main

MODEL = 1 << 20


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    for step in range(1, 6):
        path, state = f"global_step{step}/zero_pp_rank_0_mp_rank_00_optim_states.pt", os.urandom(MODEL // (10 if CONTROL else 120) if step < 3 else 0)
        files = {f"global_step{step}/mp_rank_00_model_states.pt": os.urandom(MODEL), path: state}
        c.granary("push", repo, c.folder(str(step), files), "--delete=*")
        if state:
            whole, commit = files, c.api().repo_info(repo).sha
    c.granary("gc")
    answers = {path: c.get(repo, path, commit) for path in whole}
    faults = [f"{path} of the last whole checkpoint answers {status}" for path, (status, body) in answers.items() if body != whole[path]]
    return not faults, "; ".join(faults) or "the job still has its last whole checkpoint"


main(test, Cluster("--stagers=3"))
