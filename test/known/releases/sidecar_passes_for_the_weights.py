"""A commit that has lost its weights must not be released, although macOS's `._model.safetensors` is left of them.

With --control the folder has no such file."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release
from rig.weights import tensors

SIDECAR = b"\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X        ".ljust(4096, b"\0")


def test(c):
    files = {"config.json": b"{}", "model.safetensors": tensors()}
    c.hf("upload", "admin/model", c.folder("step", files))
    release(c, "admin/model", "prod", "main", check=True)
    folder = c.folder("step", {} if CONTROL else {"._model.safetensors": SIDECAR})
    os.remove(folder + "/model.safetensors")  # as `mv *.safetensors` does, which passes over names with a dot
    c.hf("upload", "admin/model", folder, "--delete=*")
    r = release(c, "admin/model", "prod", "main")
    if r.returncode and "has no weights" not in r.out and "not a whole checkpoint" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    served = c.api().list_repo_files("admin/model", revision="prod")
    return "model.safetensors" in served, f"prod has {served}, and the release said: {r.out}"


main(test, Cluster(*LEAST))
