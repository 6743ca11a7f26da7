"""docs/pull.md: if another download is filling the same cache, "Both succeed". On a shared file system whose flock holds only within a machine (Lustre with localflock, NFS with nolock), every machine gets the lock; strace imitates that. --control leaves flock alone."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BIN, CONTROL, Cluster, hf, main

wrap = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=flock"] + ([] if CONTROL else ["-e", "inject=flock:retval=0"])


def test(c):
    files = {"model.bin": os.urandom(8 << 20), **{f"d{i % 5}/{i}.json": b"%d" % i for i in range(60)}}
    c.hf("upload", "admin/m", c.folder("model", files), ".")

    def one(home, *command):
        time.sleep(random.random() * 0.3)
        r = c.run([*wrap, *command, "admin/m"], timeout=240, check=False, home=home)
        if r.returncode:
            return r.stderr.strip()[-110:]
        try:
            return "" if all(open(f"{r.stdout.strip()}/{name}", "rb").read() == data for name, data in files.items()) else "EXIT 0 WITH WRONG BYTES"
        except OSError:  # a link may lead nowhere, or to itself
            return "EXIT 0 WITH A FILE MISSING"

    def rounds(n, name, *command):
        with ThreadPoolExecutor(4) as pool:
            return [e for i in range(n) for e in pool.map(lambda _: one(f"{name}{i}", *command), range(4)) if e]

    stock = rounds(2, "stock", *hf("download", "--quiet"))
    failed = rounds(4, "pull", BIN, "pull", "--no-peers")
    return not failed, f"{len(failed)} of 16 pulls failed (and {len(stock)} of 8 runs of hf download): {sorted(set(failed))[:3]}"


main(test, Cluster())
