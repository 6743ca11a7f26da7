"""A `.bin` that differs from the older safetensors beside it must not be released, since servers would load those.

The hub compares a sample from the middle of each tensor. Here only the last rows differ. With --control all of them do."""

import io
import os
import zipfile

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import release
from rig.weights import safetensors


def test(c):
    repo, base, archive = c.api().create_repo("admin/m").repo_id, os.urandom(100_000), io.BytesIO()
    with zipfile.ZipFile(archive, "w") as records:
        records.writestr("model/data/0", os.urandom(len(base)) if CONTROL else base[:-1000] + os.urandom(1000))
    c.commit(repo, {"model.safetensors": safetensors(base, tensors=1)})
    c.commit(repo, {"pytorch_model.bin": archive.getvalue()})
    r = release(c, repo, "prod", "main")
    return "in place of the newer" in r.out, f"release said: {r.out}"


main(test, Cluster(*LEAST))
