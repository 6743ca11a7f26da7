"""A push waits for as long as one read of a kept copy hangs, if that stager is busy with other pushes.

--control leaves the busy job out. It needs root and FUSE.
"""

import os
import random
import subprocess
import time

import rig

LIMIT = 40
BUSY = """
import os, random, sys, threading, time
from huggingface_hub import HfApi
block = random.Random(int(sys.argv[1])).randbytes(20 << 20)
def push(name):
    while True:
        HfApi().upload_file(path_or_fileobj=block * 2 + os.urandom(9), path_in_repo=name, repo_id="admin/busy", commit_message=os.urandom(9).hex())
        time.sleep(0.1)
for name in ("a.bin", "b.bin"):
    threading.Thread(target=push, args=(name,)).start()
"""


def test(c):
    c.start("--hosts", "30", "--stagers", "3", "--gateways", "1", "--controls", "3")
    c.give_disks("stager-0", kind="fuse")

    def push(repo, data, timeout=60):
        path = os.path.join(c.tmp, repo + ".bin")
        with open(path, "wb") as f:
            f.write(data)
        began = time.time()
        r = c.hf("upload", "admin/" + repo, path, "m.bin", timeout=timeout, check=False)
        return r.returncode, round(time.time() - began, 1)

    def is_kept_by_stager_0(repo):
        rig.wait(lambda: not c.status()["bundles"]["staged"], 30)
        time.sleep(1)
        return os.path.exists(os.path.join(c.folder("stager-0"), "kept", "{:016x}".format(c.inspect("admin/" + repo, "m.bin")[0]["generation"])))

    def find_seed(name, first, size):
        for seed in range(first, first + 15):
            if push(name(seed), random.Random(seed).randbytes(size))[0] == 0 and is_kept_by_stager_0(name(seed)):
                return seed
        return None

    cold = find_seed(lambda seed: f"cold{seed}", 0, 10 << 20)
    warm = find_seed(lambda _: "busy", 100, 20 << 20)
    if None in (cold, warm):
        return True, "the race was missed: stager-0 keeps none of the files"
    disk, bad = c.disks["stager-0"], "kept/{:016x}".format(c.inspect(f"admin/cold{cold}", "m.bin")[0]["generation"])
    disk.before_read = lambda path: path.endswith(bad) and disk.ended.wait()
    if not rig.CONTROL:
        c.children.append(subprocess.Popen([os.path.join(rig.ROOT, ".venv/current/bin/python"), "-c", BUSY, str(warm)], env=c.hf_env()))
    time.sleep(4)
    code, took = push(f"cold{cold}", b"more" + random.Random(cold).randbytes(10 << 20), LIMIT)
    if any(child.poll() is not None for child in c.children):
        raise RuntimeError("the busy job ended")
    rig.log(c.granary("status").stdout)
    return code == 0 and took < 20, f"a push of 10 MiB had exit status {code} after {took} s, while reads of one kept copy hung"


rig.own_mounts()
rig.main(test)
