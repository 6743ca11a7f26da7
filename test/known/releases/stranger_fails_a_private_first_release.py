"""A stranger follows a public repository, which is then deleted and made again as a private one. The stranger cannot read that, and
never had a role in either, yet its first `release --wait` fails for their follower.

With --control the new repository has another name."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m", private=False).repo_id
    release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, check=True)
    Follower(c, repo, "--revision=prod", "--no-peers", token=c.user("eve"))
    until("its report", lambda: looks(c, repo, "prod")["live"]["states"].get("finished"))
    c.api().delete_repo(repo)
    repo = c.api().create_repo("admin/other" if CONTROL else repo, private=True).repo_id
    r = release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, "--wait", "--timeout=5s")
    return r.returncode == 0, f"--wait exited {r.returncode} for a new tag that no reader follows: {r.out[-300:]}"


main(may_miss(test), Cluster(*LEAST))
