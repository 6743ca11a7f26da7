"""A follower with --keep that is restarted deletes the revision that it had prepared, and fetches it again.

With --control it is not restarted."""

import os
import time

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import Follower, release
from rig.proxies import Link


def test(c):
    repo, link = c.api().create_repo("admin/m").repo_id, Link(c.endpoint)
    old, live, new = (c.commit(repo, {"model.h5": os.urandom(8 << 20)}).oid for _ in range(3))

    def start():
        return Follower(c, repo, "--revision=prod", "--keep=2", "--name=gpu-1", home="gpu-1", endpoint=link.url).child

    release(c, repo, "prod", old, check=True)
    first = start()
    release(c, repo, "prod", live, "--wait", check=True)
    release(c, repo, "prod", new, "--prepare", "--wait", check=True)
    link.rate = 100 << 10
    if not CONTROL:
        first.terminate(), first.wait(30), start()
    time.sleep(3)
    r = release(c, repo, "prod", new, "--wait", "--timeout=20s")
    has = os.path.exists(c.path("gpu-1/hub/models--admin--m/snapshots", new, "model.h5"))
    return has, f"the prepared weights are {'there' if has else 'gone'}, and their release exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*LEAST))
