"""A whole model must be released, although the index of an earlier save was uploaded after it. With --control the index comes first."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release
from rig.weights import tensors


def test(c):
    c.api().create_repo("admin/model")
    files = [{"model.safetensors": tensors()}, {"pytorch_model.bin.index.json": b'{"weight_map": {"w": "pytorch_model-00001-of-00001.bin"}}'}]
    for file in reversed(files) if CONTROL else files:
        c.commit("admin/model", file)
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "not a whole checkpoint" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(test, Cluster(*LEAST))
