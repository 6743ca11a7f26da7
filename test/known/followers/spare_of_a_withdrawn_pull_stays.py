"""A spare copy that a pull has taken stays on the tmpfs if that release is withdrawn, even when room is short, and after the
follower has exited. With --control there is no such release. It needs root, for a tmpfs."""

import os
import shutil
import subprocess

from rig import CONTROL, LEAST, Cluster, main, may_miss, until, wait, weights
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, looks, release
from rig.proxies import Link

own_mounts()


def test(c):
    repo, link = c.api().create_repo("admin/m").repo_id, Link(c.endpoint)
    live, withdrawn = (c.commit(repo, {"model.safetensors": weights.safetensors(weights.first(16 << 20, seed))}).oid for seed in (1, 2))
    release(c, repo, "prod", live, check=True)
    with tmpfs(c, "memory", 100) as disk:

        def used():
            return shutil.disk_usage(disk).used >> 20

        server = Follower(c, repo, "--revision=prod", "--keep=1", HF_HUB_CACHE=disk, endpoint=link.url).child
        until("the spare", lambda: used() >= 32)
        if not CONTROL:
            link.rate = 200 << 10
            release(c, repo, "prod", withdrawn, check=True)
            until(
                "the pull to be under way",
                lambda: any(s["total_bytes"] and s["commit"] == withdrawn for s in looks(c, repo, "prod")["live"]["stragglers"]),
            )
            release(c, repo, "prod", "--back", "--wait", check=True)
            wait(lambda: used() >= 48, 5)
        other = 99 - used()
        subprocess.run(["fallocate", "-l", f"{other}MiB", disk + "/other"], check=True)
        wait(lambda: used() - other < 24, 15)
        short = used() - other
        server.terminate()
        server.wait(30)
        os.remove(disk + "/other")
        return short < 24, f"the model has 16 MiB. With room short the follower keeps {short} MiB, and after its exit {used()} MiB stay"


main(may_miss(test), Cluster(*LEAST))
