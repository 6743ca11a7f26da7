"""A follower whose standard output is a file on a full disk switches, and exits before --exec. It is shown as
"stopped", so `release --wait` exits 0. With --control the disk has room. It needs root, for a tmpfs."""

import os
import subprocess

from rig import CONTROL, LEAST, Cluster, main, until, wait
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release

own_mounts()


def test(c):
    repo, loaded = c.api().create_repo("admin/m").repo_id, c.path("loaded")
    old, new = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", old, check=True)
    with tmpfs(c, "logs", 1) as logs:
        Follower(c, repo, "--revision=prod", "--name=gpu-1")
        second = c.spawn(
            [
                "sh",
                "-c",
                f'exec "$@" >>{logs}/pull.log',
                "sh",
                c.binary,
                "pull",
                repo,
                "--revision=prod",
                "--follow",
                "--name=gpu-2",
                "--exec=printf %s $GRANARY_COMMIT >" + loaded,
            ]
        )
        until("both to finish", lambda: "2 of 2 finished" in release(c, repo, "prod").out)
        if not CONTROL:
            subprocess.run(f"head -c 2M /dev/zero >>{logs}/pull.log", shell=True, capture_output=True, check=False)
        r = release(c, repo, "prod", new, "--wait")
        has_loaded = wait(lambda: open(loaded).read() == new, 5)
    return has_loaded or r.returncode != 0, (
        f"gpu-2 has {'' if has_loaded else 'not '}reloaded, its follower's exit status is {second.poll()}, "
        f"and --wait exited {r.returncode}: {r.out[-130:]}"
    )


main(test, Cluster(*LEAST))
