"""An index that cannot be parsed is ignored, so a checkpoint that no loader can open is released.

The save died while writing: the index is cut short, and one of the two files that it names is missing. --control has the whole index."""

import json
import os

from rig import CONTROL, LEAST, Cluster, main
from rig.weights import one_tensor


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    index = json.dumps({"weight_map": {"a": "encoder.safetensors", "b": "decoder.safetensors"}}).encode()
    c.commit(repo, {"encoder.safetensors": one_tensor(os.urandom(1000), "a"), "model.safetensors.index.json": index if CONTROL else index[:-2]})
    r = c.granary("release", repo, "prod", "main", check=False)
    return r.returncode != 0, f"the release exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*LEAST))
