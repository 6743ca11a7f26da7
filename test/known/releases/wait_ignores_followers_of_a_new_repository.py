"""A repository is deleted and made again while a follower is frozen. The first `release --wait` exits 0 at once, while the server
still has the old model. With --control only the tag is deleted."""

import os
import signal

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, check=True)
    follower = Follower(c, repo, "--revision=prod", "--no-peers")
    until("the follower to finish", lambda: looks(c, repo, "prod")["live"]["states"].get("finished"))
    follower.child.send_signal(signal.SIGSTOP)
    if CONTROL:
        c.api().delete_tag(repo, tag="prod")
    else:
        c.api().delete_repo(repo)
        c.api().create_repo(repo)
    r = release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, "--wait")
    return r.returncode != 0, f"--wait exited {r.returncode} for a release that the server lacks: {r.out[-200:]}"


main(may_miss(test), Cluster(*LEAST))
