"""A whole checkpoint must be released although macOS has put a `._NAME` beside each file, as it does in tar archives and on SMB or exFAT.

No loader opens those. With --control the folder has none."""

import json

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release
from rig.weights import tensors

SIDECAR = b"\0\x05\x16\x07\0\x02\0\0Mac OS X        \0\x02".ljust(4096, b"\0")


def test(c):
    shards = {f"layer{i}": f"model-0000{i}-of-00002.safetensors" for i in (1, 2)}
    files = {name: tensors() for name in shards.values()}
    files["model.safetensors.index.json"] = json.dumps({"weight_map": shards}).encode()
    if not CONTROL:
        files |= {"._" + name: SIDECAR for name in files}
    c.granary("push", "admin/model", c.folder("step", files))
    plain, forced = (release(c, "admin/model", "prod", "main", *flags) for flags in ([], ["--force"]))
    if plain.returncode and "not a whole checkpoint" not in plain.out:
        raise RigError("the release failed for another reason: " + plain.out)
    return plain.returncode == 0, f"the release exited {plain.returncode}, and {forced.returncode} with --force: {plain.out}"


main(test, Cluster(*LEAST))
