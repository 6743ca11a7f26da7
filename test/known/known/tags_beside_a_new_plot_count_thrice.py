"""`retain --last 3` must keep three checkpoints, however often the last is tagged.

The last checkpoint is tagged, and tagged again after each of two exports. Each export also replaces a plot of a thousandth the size of
the weights. With --control the plot stays as it is."""

import os

from rig import CONTROL, run


def test(c):
    repo = c.api.create_repo("run").repo_id
    c.granary("retain", repo, "--last", "3")
    c.put(repo, {"loss.png": bytes(1) + os.urandom(2000)})
    commits = [c.put(repo, {"model.safetensors": os.urandom(2_000_000)}).oid for _ in range(5)]
    c.api.create_tag(repo, tag="v1")
    for export in ("onnx", "gguf"):
        c.put(repo, {"model." + export: os.urandom(2_000_000)} | ({} if CONTROL else {"loss.png": bytes(1) + os.urandom(2000)}))
        c.api.create_tag(repo, tag="v1-" + export)
    c.granary("gc")
    left = sum(c.get(repo, commit, "model.safetensors")[0] == 200 for commit in commits[-3:])
    return [f"{left} of the last 3 checkpoints are left"] if left < 3 else [], "the last 3 checkpoints are left"


run(test)
