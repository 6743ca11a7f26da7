"""Made-up steps, and reading back what was committed with the safetensors library."""

import json
import tempfile
from pathlib import Path

import torch

MIB = 1 << 20


def weights(count=5, mib=16, seed=0, device="cpu"):
    """By default they fill three files."""
    random = torch.Generator().manual_seed(seed)
    return {f"layers.{i}.weight": (torch.randn(mib * 512, 1024, generator=random) / 20).to(device, torch.bfloat16) for i in range(count)}


def train(tensors):
    """Moves about 1% of the weights by their least amount."""
    for tensor in tensors.values():
        flat = tensor.view(-1).view(torch.int16)
        flat[torch.randint(len(flat), (len(flat) // 100,), device=flat.device).unique()] += 1


def paths_of(cluster, repo, revision):
    return sorted(entry["path"] for entry in cluster.api(f"/models/{repo}/tree/{revision}?recursive=true") if entry["type"] == "file")


def committed(cluster, repo, revision):
    from safetensors.torch import load_file  # test_cuda.py does without it

    index = json.loads(cluster.get(f"/{repo}/resolve/{revision}/model.safetensors.index.json"))
    tensors, holders = {}, {}
    for path in paths_of(cluster, repo, revision):
        if path.startswith("model-"):
            with tempfile.NamedTemporaryFile() as local:
                Path(local.name).write_bytes(cluster.get(f"/{repo}/resolve/{revision}/{path}"))
                loaded = load_file(local.name)
            tensors.update(loaded)
            holders.update(dict.fromkeys(loaded, path))
    assert index == {"metadata": {"total_size": sum(t.nbytes for t in tensors.values())}, "weight_map": holders}
    return tensors


def bytes_of(tensor):
    tensor = tensor.detach().cpu().resolve_conj()
    if tensor.dtype.itemsize == 1:
        tensor = tensor.view(torch.uint8)
    return tensor.clone(memory_format=torch.contiguous_format).view(-1).view(torch.uint8)


def assert_same(got, wanted):
    assert {name: (t.dtype, t.shape) for name, t in got.items()} == {name: (t.dtype, t.shape) for name, t in wanted.items()}
    assert [name for name in wanted if not torch.equal(bytes_of(got[name]), bytes_of(wanted[name]))] == []
