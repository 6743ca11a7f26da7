"""After a few releases whose reload fails, a follower's disk is full, and it cannot take the release that would mend it.

The disk has room for four checkpoints. With --control the reloads succeed. It needs root, for a tmpfs in a mount namespace of its own."""

import os
import subprocess

from rig import CONTROL, LEAST, Cluster, main
from rig.disks import own_mounts
from rig.followers import follow_alone

own_mounts()


def test(c):
    repo, disk = c.api().create_repo("admin/m").repo_id, c.path("disk")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=72m", "none", disk], check=True)

    def release(config, *flags):
        c.commit(repo, {"model.h5": os.urandom(16 << 20), "config.json": config})
        return c.granary("release", repo, "prod", "main", *flags, check=False)

    try:
        release(b"good")
        follow_alone(c, repo, "--revision=prod", "--keep=2", "--exec=grep -q good $GRANARY_PATH/config.json", HF_HUB_CACHE=disk)
        for _ in range(3):
            release(b"good" if CONTROL else b"bad", "--wait")
        r = release(b"good", "--wait", "--timeout=40s")
    finally:
        subprocess.run(["umount", "-l", disk], check=False)
    return r.returncode == 0, f"the good release exited {r.returncode}: {r.out[-330:]}"


main(test, Cluster(*LEAST))
