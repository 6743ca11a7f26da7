"""If `hf` fetches one small file of the tag into a shared cache while a follower is pulling, the follower never removes
the weights that it then fetches. So its disk fills despite --keep 1, and releases fail.

With --control `hf` looks after each release. It needs root, for a tmpfs."""

import glob
import os

from rig import CONTROL, LEAST, Cluster, main
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release
from rig.proxies import Link

own_mounts()


def test(c):
    repo, link = c.api().create_repo("admin/m").repo_id, Link(c.endpoint)

    def push(step):
        return c.commit(repo, {"model.h5": os.urandom(8 << 20), "config.json": b'{"step": %d}' % step}).oid

    release(c, repo, "prod", push(0), check=True)
    with tmpfs(c, "disk", 36) as disk:
        Follower(c, repo, "--revision=prod", "--keep=1", "--name=gpu-1", HF_HUB_CACHE=disk, endpoint=link.url)
        for step in range(1, 7):
            link.rate = None if CONTROL else 100 << 10
            release(c, repo, "prod", push(step), *["--wait"] * CONTROL, check=True)
            c.hf("download", repo, "config.json", "--revision=prod", HF_HUB_CACHE=disk)
            link.rate = None
            if (r := release(c, repo, "prod", "--wait")).returncode:
                break
        kept = len(glob.glob(disk + "/*/snapshots/*/model.h5"))
    return (
        r.returncode == 0,
        f"with --keep 1 the cache has the weights of {kept}, and release {step} exited {r.returncode}: {r.out.replace(c.tmp, '')[-230:]}",
    )


main(test, Cluster(*LEAST))
