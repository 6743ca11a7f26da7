"""`retain --last 2` must trim a job whose file names have an epoch and a score, as Lightning writes them.

The score is called val_iou. With --control it is called val_loss."""

import os

from rig import CONTROL, Cluster, main

SCORE = "val_loss" if CONTROL else "val_iou"
PATHS = [f"epoch={epoch}-{SCORE}=0.{50 + epoch}.ckpt" for epoch in range(6)]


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
