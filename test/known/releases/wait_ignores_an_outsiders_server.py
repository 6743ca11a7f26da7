"""Two servers follow a public model, and the user of one has no role in it. That one is frozen, so `release --wait` must not exit 0.

With --control both have a member's token."""

import os
import signal

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m", private=False).repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    frozen = Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-1", token=c.token if CONTROL else c.user("fleet"))
    until("the first server to finish", lambda: looks(c, repo, "prod")["live"]["states"].get("finished"))
    frozen.child.send_signal(signal.SIGSTOP)
    Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-2")
    r = release(c, repo, "prod", second, "--wait", "--timeout=10s")
    return r.returncode != 0, f"--wait exited {r.returncode} for a release that one of two servers lacks: {r.out[-300:]}"


main(may_miss(test), Cluster(*LEAST))
