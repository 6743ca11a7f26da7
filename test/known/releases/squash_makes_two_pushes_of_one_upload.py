"""A model and its adapter that one `hf upload` has sent in two commits must be released, also after a squash.

With --control there is no squash."""

from rig import CONTROL, LEAST, Cluster, Missed, RigError, main
from rig.followers import release
from rig.weights import tensors


def test(c):
    files = {"adapter_config.json": b"{}", "adapter_model.safetensors": tensors(), "config.json": b"{}", "model.safetensors": tensors()}
    c.hf("upload", "admin/model", c.folder("step", files | {f"eval/{i}.txt": b"%d" % i for i in range(300)}))
    adapter, model = c.api().get_paths_info("admin/model", ["adapter_model.safetensors", "model.safetensors"], expand=True)
    if adapter.last_commit.oid == model.last_commit.oid:
        raise Missed("one commit had both")
    if not CONTROL:
        c.api().super_squash_history("admin/model")
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "two pushes" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(test, Cluster(*LEAST))
