"""Once one user's servers have pulled 100 other commits, the hub forgets a follower that is frozen or cut off,
long before it is "gone". `release --wait` then exits 0 and does not mention it.

A third server follows a training run with the same token. With --control that run has 20 steps and not 105."""

import os
import signal
import time

from rig import CONTROL, LEAST, Cluster, RigError, main, until
from rig.followers import Follower, release


def test(c):
    repo, run = (c.api().create_repo(name).repo_id for name in ("admin/chat", "admin/run"))
    release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, check=True)
    servers = [Follower(c, repo, "--revision=prod", "--name=" + name) for name in ("gpu-1", "gpu-2")]
    sampler = Follower(c, run, "--name=sampler")
    until("both to report", lambda: "2 of 2 finished" in release(c, repo, "prod").out)
    os.kill(servers[1].child.pid, signal.SIGSTOP)
    frozen = time.time()
    for step in range(20 if CONTROL else 105):
        commit = c.commit(run, {"step.txt": b"%d" % step}).oid
        until("the sampler's switch", lambda: sampler.commit() == commit, pause=0.02)
    r = release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, "--wait")
    if r.returncode and "gpu-2" not in r.out:
        raise RigError(r.out)
    return (
        r.returncode != 0,
        f"gpu-2 has been frozen on the old release for {time.time() - frozen:.0f} s, and --wait exited {r.returncode}: {r.out[-250:]}",
    )


main(test, Cluster(*LEAST))
