"""A follower that exits because its pull failed is shown as "stopped" and "gone", so `release --wait` exits 0.

gpu-2 is restarted whenever it exits, as deploy/granary-pull@.service does. Its disk has no room for a second checkpoint.
It is killed once, as by a reboot. With --control it is not killed, and --wait names it as failed. It needs root, for a tmpfs."""

import os
import subprocess
import threading

from rig import CONTROL, LEAST, Cluster, RigError, main, until
from rig.disks import own_mounts
from rig.followers import Follower, release

own_mounts()


def test(c):
    repo, disk, over = c.api().create_repo("admin/m").repo_id, c.path("disk"), threading.Event()
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "none", disk], check=True)

    def start(**how):
        return Follower(c, repo, "--revision=prod", "--keep=3", "--name=gpu-2", HF_HUB_CACHE=disk, **how)

    def restart_always():
        while not over.wait(0.2):
            if runs[-1].child.poll() is not None and not over.wait(10):
                runs.append(start(waits=False))

    def push():
        return c.commit(repo, {"model.h5": os.urandom(8 << 20)}).oid

    try:
        first = push()
        release(c, repo, "prod", first, check=True)
        Follower(c, repo, "--revision=prod", "--name=gpu-1")
        runs = [start()]
        threading.Thread(target=restart_always, daemon=True).start()
        if release(c, repo, "prod", push(), "--wait").returncode == 0:
            raise RigError("gpu-2 had room")
        if not CONTROL:
            runs[0].child.kill()
            until("the restarted follower to fail", lambda: len(runs) > 1 and "too full" in runs[1].said())
        r = release(c, repo, "prod", push(), "--wait")
        has = open(disk + "/models--admin--m/refs/prod").read()
    finally:
        over.set()
        subprocess.run(["umount", "-l", disk], check=False)
    if has != first:
        raise RigError("gpu-2 has moved on")
    return r.returncode != 0, f"gpu-2 is two releases behind and cannot pull, and --wait exited {r.returncode}: {r.out[-330:]}"


main(test, Cluster(*LEAST))
