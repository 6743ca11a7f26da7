"""`retain --last 2` must trim a job that has once resumed from an earlier step.

Its folders are named by the bare step, and it saves step 200 a second time. With --control it never goes back."""

import os

from rig import CONTROL, Cluster, main

PATHS = [f"{step}/model.pt" for step in (100, 200, 300, 350 if CONTROL else 200, 400, 500, 600)]


def test(c):
    repo = c.api().create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    saved = []
    for i, path in enumerate(PATHS):
        c.granary("push", repo, c.folder(str(i), {path: os.urandom(30_000)}), "--delete=*")
        saved.append((path, c.api().repo_info(repo).sha))
    c.granary("gc")
    kept = sum(c.get(repo, *file)[0] == 200 for file in saved)
    return kept < len(saved) - 1, f"{kept} of {len(saved)} checkpoints stay"


main(test, Cluster("--stagers=3"))
