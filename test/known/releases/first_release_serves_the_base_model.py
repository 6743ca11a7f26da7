"""docs/releases.md: a release is refused if unchanged safetensors lie beside a new .bin. That holds only if the tag has those very
safetensors. Here a fine-tuned pytorch_model.bin is pushed over its base, and is the tag's first release. The server gets the base's
model.safetensors too, which transformers opens in place of the .bin.

With --control the base was released first, and the second release is refused."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow, release, snapshot
from rig.trainers import model


def test(c):
    repo = "admin/chat"
    c.granary("push", repo, model(c, "base"))
    if CONTROL:
        release(c, repo, "prod", "main", check=True)
    c.granary("push", repo, c.folder("tuned", {"config.json": b"{}", "pytorch_model.bin": os.urandom(400 << 10)}))
    r = release(c, repo, "prod", "main")
    if r.returncode:
        return "model.safetensors" in r.out, f"release said: {r.out}"
    follow(c, repo)
    names = sorted(os.listdir(snapshot(c, repo)))
    return "model.safetensors" not in names, f"release exited 0 with {r.out!r}, and the server has {names}"


main(test, Cluster(*LEAST))
