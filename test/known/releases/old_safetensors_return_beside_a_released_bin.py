"""docs/releases.md: a release is refused if older safetensors of another model lie beside a .bin, since a loader opens those.

A tuned .bin is pushed over its base. A branch without the base is released. A release of main then passes, because the tag has that .bin
already, and servers go back to the base. With --control the branch is not released."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss
from rig.followers import release
from rig.weights import tensors

REPO = "admin/chat"


@may_miss
def test(c):
    c.granary("push", REPO, c.folder("base", {"config.json": b"{}", "model.safetensors": tensors()}))
    c.granary("push", REPO, c.folder("tuned", {"config.json": b"{}", "pytorch_model.bin": os.urandom(400 << 10)}))
    c.api().create_branch(REPO, branch="clean")
    c.commit(REPO, {}, delete=["model.safetensors"], revision="clean")
    if not CONTROL:
        release(c, REPO, "prod", "clean", check=True)
    c.commit(REPO, {"config.json": b'{"use_cache": true}'})
    r = release(c, REPO, "prod", "main")
    return r.returncode != 0, f"main has the base's safetensors beside the tuned .bin, and release said: {r.out}"


main(test, Cluster(*LEAST))
