"""Serving peers takes a follower over 1 GB, and not "up to 330 MB", if revisions follow each other within seconds.

It is compared with a follower that has --no-peers, and twice the promise is allowed. With --control the revision stays the first.
The checkpoint has 250 MiB. It needs root, for a tmpfs."""

import json
import os
import time

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release

own_mounts()
STEPS = 8


def megabytes(follower):
    return next(int(line.split()[1]) for line in open(f"/proc/{follower.child.pid}/status") if line.startswith("RssAnon")) // 1000


def test(c):
    repo, commits, extra, busy = c.api().create_repo("admin/m").repo_id, [], [], 0
    for _ in range(2):
        commits.append(json.loads(c.granary("push", repo, c.folder("out", {"model.h5": os.urandom(250 << 20)}), "--json").stdout)["commit"])
    release(c, repo, "prod", commits[0], check=True)
    with tmpfs(c, "disk", 1600) as disk:
        alone, *peers = (
            Follower(c, repo, "--revision=prod", f"--name=gpu-{i}", f"--local-dir={disk}/{i}", *["--no-peers"] * (i == 0)) for i in range(3)
        )
        for step in range(1, STEPS + 1):
            began = time.time()
            release(c, repo, "prod", commits[0 if CONTROL else step % 2], "--wait", check=True)
            busy += time.time() - began
            extra.append(max(map(megabytes, peers)) - megabytes(alone))
    if max(extra) <= 660 and busy > 5 * STEPS and not CONTROL:
        raise Missed("the steps were too slow to overlap")
    return max(extra) <= 660, f"after each step, peers took {extra} MB more than --no-peers"


main(may_miss(test), Cluster(*LEAST))
