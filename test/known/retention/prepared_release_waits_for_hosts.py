"""The release of a revision that its follower has prepared already waits for the hosts, if the caches are cold.

The hosts hang. --control leaves them healthy."""

import os
import time

from rig import BIN, CONTROL, SMALL, Cluster, main, until


def push(c, repo):
    return c.granary("push", repo, c.folder("job", {"pytorch_model.bin": os.urandom(8 << 20)})).stdout.strip()


def test(c):
    repo, served = "admin/run", c.path("served")
    c.granary("release", repo, "prod", push(c, repo))
    c.spawn([BIN, "pull", repo, "--revision", "prod", "--follow", "--local-dir", served])
    until("the first pull", lambda: os.path.exists(served + "/pytorch_model.bin"))
    new = push(c, repo)
    c.granary("release", repo, "prod", new, "--prepare", "--wait")
    c.placed()
    c.sim("drop-caches")
    if not CONTROL:
        c.sim("set", "host", "--stall", "1")
    start = time.time()
    release = c.granary("release", repo, "prod", new, "--wait", check=False, timeout=30)
    return release.returncode == 0, f"the release exited {release.returncode} after {time.time() - start:.1f} s: {release.out}"


main(test, Cluster(*SMALL))
