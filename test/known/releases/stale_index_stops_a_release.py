"""A model in one file must be released, at least with --force, although the index of its earlier shards lies beside it.

`save_pretrained` leaves a folder so when it saves one file where it had saved shards, and `from_pretrained` loads that file.
With --control there is no index."""

import json

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release
from rig.weights import tensors


def test(c):
    files = {"config.json": b"{}", "model.safetensors": tensors()}
    if not CONTROL:
        shards = {f"layer{i}": f"model-0000{i}-of-00002.safetensors" for i in (1, 2)}
        files["model.safetensors.index.json"] = json.dumps({"weight_map": shards}).encode()
    c.granary("push", "admin/model", c.folder("step", files), "--delete=*")
    r = release(c, "admin/model", "prod", "main", "--force")
    if r.returncode and "not a whole checkpoint" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(test, Cluster(*LEAST))
