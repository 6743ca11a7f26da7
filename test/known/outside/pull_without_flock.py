"""On a file system without flock, such as Lustre without that option, `granary pull` should work as `hf download` does. strace makes flock fail with ENOSYS. --control leaves flock alone."""

import os
import shutil
import sys

from rig import BIN, VENVS, Hub, verdict

if not shutil.which("strace"):
    print("RIG: this needs strace")
    sys.exit(2)
wrap = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=flock"] + (
    [] if "--control" in sys.argv else ["-e", "inject=flock:error=ENOSYS"]
)
with Hub("--hosts", "30") as h:
    data = os.urandom(3 << 20)
    h.push("admin/m", {"model.bin": data})
    h.run(*wrap, f"{VENVS}/current/bin/hf", "download", "admin/m", home="stock")
    r = h.run(*wrap, BIN, "pull", "admin/m", "--no-peers", must=False, home="pull")
    good = r.returncode == 0 and open(r.stdout.strip() + "/model.bin", "rb").read() == data
print("expected: granary pull gets the file, as hf download does")
verdict(good, f"hf download exits 0; granary pull exits {r.returncode}: {r.stderr.strip()[-160:]}")
