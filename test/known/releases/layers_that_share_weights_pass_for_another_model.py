"""A model must be released in both formats, although its layers share weights, as those of Deformable DETR and Zamba2 do.

save_pretrained keeps one name of such a tensor, and torch.save keeps all. With --control the layers share nothing."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss
from rig.followers import release
from rig.ml import ml

SAVE = """
    import torch
    from safetensors.torch import save_model
    first = torch.nn.Linear(8, 8)
    model = torch.nn.ModuleDict({"heads": torch.nn.ModuleList([first, first if sys.argv[1] == "True" else torch.nn.Linear(8, 8)])})
    save_model(model, "model.safetensors")
    torch.save(model.state_dict(), "pytorch_model.bin")"""


def test(c):
    ml(c, SAVE, str(not CONTROL), prelude="")
    for name in ("model.safetensors", "pytorch_model.bin"):
        c.hf("upload", "admin/model", name)
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "two pushes" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(may_miss(test), Cluster(*LEAST))
