"""A pull of a tag should delete the release that it replaces, which the hub still has, also if an earlier try was killed as it began to switch.

strace kills that try at its first symbolic link. --control leaves the try out.
"""

import glob
import os
import shutil
import sys

from rig import BIN, Hub, verdict

if not shutil.which("strace"):
    print("RIG: this needs strace")
    sys.exit(2)
with Hub("--hosts", "30") as h:
    weights = [os.urandom(2 << 20) for _ in range(3)]
    for i, data in enumerate(weights):  # The third keeps main ahead of the releases.
        h.push("admin/m", {"model.bin": data})
        h.hf("repos", "tag", "create", "admin/m", f"v{i}")
    folder = h.tmp + "/model"
    pull = [BIN, "pull", "admin/m", "--no-peers", "--local-dir", folder, "--revision"]
    h.run(*pull, "v0")
    if "--control" not in sys.argv:
        r = h.run("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=symlinkat", "-e", "inject=symlinkat:signal=KILL", *pull, "v1", must=False)
        assert r.returncode in (-9, 137), r
    h.run(*pull, "v1")
    assert open(folder + "/model.bin", "rb").read() == weights[1]
    kept = glob.glob(folder + "/.cache/huggingface/granary/altered/*/model.bin")
verdict(not kept, f"copies of the old weights that stay on the disk until somebody deletes them: {len(kept)}")
