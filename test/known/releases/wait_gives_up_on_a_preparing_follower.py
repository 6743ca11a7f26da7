"""`release --wait` fails after 30 s, saying "has not begun", while the follower is fetching that very commit.

The release comes while the follower is still preparing it, over a link that needs about 50 s. With --control nothing is prepared,
and --wait outlasts the same slow fetch."""

import os
import time

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until, wait
from rig.followers import Follower, looks, release
from rig.proxies import Link


def test(c):
    repo, link = c.api().create_repo("admin/m").repo_id, Link(c.endpoint)
    c.commit(repo, {"model.bin": os.urandom(1 << 20)})
    release(c, repo, "prod", "main", check=True)
    server = Follower(c, repo, "--revision=prod", "--name=gpu-1", endpoint=link.url)
    new = c.commit(repo, {"model.bin": os.urandom(25 << 20)}).oid
    link.rate = 512 << 10
    if not CONTROL:
        release(c, repo, "prod", new, "--prepare", check=True)
        until("the preparation to begin", lambda: looks(c, repo, "prod")["prepared"]["states"].get("pulling"))
    began = time.time()
    r = release(c, repo, "prod", new, "--wait")
    ended = time.time() - began
    if not wait(lambda: server.commit() == new, 90):
        raise RigError("the follower never switched: " + server.said())
    return r.returncode == 0, (
        f"--wait exited {r.returncode} after {ended:.0f} s, and the follower had switched after {time.time() - began:.0f} s: {r.out[-260:]}"
    )


main(may_miss(test), Cluster(*LEAST))
