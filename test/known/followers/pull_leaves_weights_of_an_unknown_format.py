"""A pull must not leave another model's weights beside a revision's without a word, where a loader reads every file with that ending.

The weights are TensorRT engines, one for each rank. With --control they are safetensors."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, weights

ENDING = "safetensors" if CONTROL else "engine"


def test(c):
    repo, leftover = c.api().create_repo("admin/m").repo_id, "rank1." + ENDING
    c.commit(repo, {"config.json": b"{}", "rank0." + ENDING: weights.tensors(1000)})
    folder = c.folder("model", {leftover: weights.tensors(1000)})
    r = c.granary("pull", repo, "--local-dir", folder, "--no-peers", check=False)
    silent = r.returncode == 0 and leftover not in r.out and os.path.exists(f"{folder}/{leftover}")
    return not silent, f"beside another model's {leftover} the pull exited {r.returncode}, and said {r.out[-160:]!r}"


main(may_miss(test), Cluster(*LEAST))
