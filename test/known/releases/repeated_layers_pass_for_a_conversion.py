"""docs/releases.md: a release is refused if safetensors lie beside a newer .bin with other tensors, since a loader opens the safetensors.

The hub compares sets of tensors, without their names or their number. So a deeper model that was made by repeating its base's layers
passes for a conversion of that base. With --control the added layers have weights of their own."""

import io
import os
import zipfile

from rig import CONTROL, LEAST, Cluster, main, may_miss
from rig.followers import release
from rig.weights import save

REPO, LAYER = "admin/chat", 64 << 10


def archive(layers):
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w") as z:
        for i, layer in enumerate(layers):
            z.writestr(f"pytorch_model/data/{i}", layer)
    return out.getvalue()


@may_miss
def test(c):
    base = [os.urandom(LAYER) for _ in range(2)]
    added = [os.urandom(LAYER) for _ in base] if CONTROL else base
    weights = save([(f"layers.{i}.weight", layer) for i, layer in enumerate(base)])
    c.granary("push", REPO, c.folder("base", {"config.json": b'{"num_hidden_layers": 2}', "model.safetensors": weights}))
    c.granary("push", REPO, c.folder("deeper", {"config.json": b'{"num_hidden_layers": 4}', "pytorch_model.bin": archive(base + added)}))
    r = release(c, REPO, "prod", "main")
    return r.returncode != 0, f"the safetensors have two layers and the .bin has four, and release said: {r.out}"


main(test, Cluster(*LEAST))
