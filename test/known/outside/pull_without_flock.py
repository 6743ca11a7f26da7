"""On a file system without flock, such as Lustre without that option, `granary pull` should work as `hf download` does. strace makes flock fail with ENOSYS. --control leaves flock alone."""

import os

from rig import BIN, CONTROL, Cluster, hf, main

wrap = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=flock"] + ([] if CONTROL else ["-e", "inject=flock:error=ENOSYS"])


def test(c):
    data = os.urandom(3 << 20)
    c.hf("upload", "admin/m", c.folder("model", {"model.bin": data}), ".")
    c.run(wrap + hf("download", "admin/m"), home="stock")
    r = c.run([*wrap, BIN, "pull", "admin/m", "--no-peers"], check=False, home="pull")
    good = r.returncode == 0 and open(r.stdout.strip() + "/model.bin", "rb").read() == data
    return good, f"hf download exits 0; granary pull exits {r.returncode}: {r.stderr.strip()[-160:]}"


main(test, Cluster())
