"""Two containers of one host have the same name and cache path. The first cannot make its folder, so `release --wait` must not exit 0.

To give the second a disk of its own, the first one's is moved aside. With --control the first has its folder, and fails inside it."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    disk = c.folder("disk", {"models/hub/models--admin--m" if CONTROL else "models": b"a file where a folder must be"})
    flags = ("--revision=prod", "--no-peers", "--name=server")
    Follower(c, repo, *flags, waits=False, home="disk/models")
    until("the first to report", lambda: looks(c, repo, "prod")["live"]["states"].get("failed"), 60)
    os.rename(disk, c.path("first"))
    Follower(c, repo, *flags, home="disk/models")
    r = release(c, repo, "prod", second, "--wait", "--timeout=15s")
    return r.returncode != 0, f"--wait exited {r.returncode} for a release that one of two servers lacks: {r.out[-300:]}"


main(may_miss(test), Cluster(*LEAST))
