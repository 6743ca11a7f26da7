"""`release --prepare --wait` exits 0 for a follower that has restarted on an empty cache, as after a reboot with tmpfs.
It goes by the report of the process before. With --control that process had prepared nothing, and --wait waits."""

import os
import shutil

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release
from rig.proxies import Link


def test(c):
    repo, link = c.api().create_repo("admin/m").repo_id, Link(c.endpoint)
    live, new = (c.commit(repo, {"model.h5": os.urandom(4 << 20)}).oid for _ in range(2))

    def start(**how):
        return Follower(c, repo, "--revision=prod", "--name=gpu-1", home="gpu-1", endpoint=link.url, **how).child

    release(c, repo, "prod", live, check=True)
    first = start()
    if not CONTROL:
        release(c, repo, "prod", new, "--prepare", "--wait", check=True)
    first.terminate()
    first.wait(30)
    shutil.rmtree(c.path("gpu-1"))
    link.rate = 400 << 10
    start(waits=False)
    until("the new process to report", lambda: looks(c, repo, "prod")["live"]["states"].get("pulling"))
    r = release(c, repo, "prod", new, "--prepare", "--wait")
    has = os.path.exists(c.path("gpu-1/hub/models--admin--m/snapshots", new, "model.h5"))
    return has or r.returncode != 0, f"--prepare --wait exited {r.returncode}, and the server {'has' if has else 'lacks'} the files: {r.out[-200:]}"


main(may_miss(test), Cluster(*LEAST))
