"""A folder with a model and its adapter must be released if one `hf upload` has sent it.

It has so many files that the client makes two commits, of which the first has the adapter. With --control it makes one."""

from rig import CONTROL, LEAST, Cluster, Missed, RigError, main
from rig.followers import release
from rig.weights import tensors


def test(c):
    files = {"adapter_config.json": b"{}", "adapter_model.safetensors": tensors(), "config.json": b"{}", "model.safetensors": tensors()}
    files |= {f"eval/{i}.txt": b"%d" % i for i in range(3 if CONTROL else 300)}
    c.hf("upload", "admin/model", c.folder("step", files))
    adapter, model = c.api().get_paths_info("admin/model", ["adapter_model.safetensors", "model.safetensors"], expand=True)
    if not CONTROL and adapter.last_commit.oid == model.last_commit.oid:
        raise Missed("one commit had both")
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "two pushes" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(test, Cluster(*LEAST))
