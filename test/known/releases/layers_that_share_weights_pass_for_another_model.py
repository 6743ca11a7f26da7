"""A model must be released in both formats, although its layers share weights, as those of Deformable DETR and Zamba2 do.

save_pretrained keeps one name of such a tensor, and torch.save keeps all. With --control a config.json comes first."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss
from rig.followers import release
from rig.ml import ml

SAVE = """
    import torch
    from safetensors.torch import save_model
    first = torch.nn.Linear(8, 8)
    model = torch.nn.ModuleDict({"heads": torch.nn.ModuleList([first, first])})
    save_model(model, "model.safetensors")
    torch.save(model.state_dict(), "pytorch_model.bin")"""


def test(c):
    ml(c, SAVE, prelude="")
    if CONTROL:
        c.hf("upload", "admin/model", c.folder("config", {"config.json": b"{}"}))
    for name in ("model.safetensors", "pytorch_model.bin"):
        c.hf("upload", "admin/model", name)
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "two pushes" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(may_miss(test), Cluster(*LEAST))
