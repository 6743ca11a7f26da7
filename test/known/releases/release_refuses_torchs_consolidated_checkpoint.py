"""Docs/push.md says to let torch's HuggingFaceStorageWriter save to a folder, and to push that. Two ranks do so. The model is
whole, with its index, yet the release is refused because of the names of the ranks' own files in sharded/.

--control pushes with `--exclude 'sharded/*'`."""

from rig import CONTROL, LEAST, Cluster, main
from rig.ml import ml

SAVE = """
import torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from safetensors.torch import load_file

rank = 0 if os.fork() else 1
dist.init_process_group("gloo", init_method="file://" + os.path.abspath("meeting"), rank=rank, world_size=2)
state = {f"layers.{i}.weight": torch.full((100, 100), float(i)) for i in range(4)}
files = {name: i + 1 for i, name in enumerate(state)}
dcp.save(state, storage_writer=dcp.HuggingFaceStorageWriter("step-1", fqn_to_index_mapping=files, save_distributed=True, enable_consolidation=True))
dist.barrier()
index = json.load(open("step-1/model.safetensors.index.json"))["weight_map"]
assert all(torch.equal(load_file("step-1/" + index[name])[name], tensor) for name, tensor in state.items())
dist.destroy_process_group()
"""


def test(c):
    ml(c, SAVE, prelude="", GLOO_SOCKET_IFNAME="lo")
    c.granary("push", "admin/chat", "step-1", *["--exclude=sharded/*"] * CONTROL)
    r = c.granary("release", "admin/chat", "prod", "main", check=False)
    return r.returncode == 0, f"release exited {r.returncode}: {r.out}"


main(test, Cluster(*LEAST))
