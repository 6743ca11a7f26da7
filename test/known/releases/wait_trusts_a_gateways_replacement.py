"""`release --wait` exits 0 while a frozen follower lacks the release, if the only gateway has gone silent and another has joined at once.

No gateway has ever restarted, and the silent one still counts as up, so the new one takes itself for part of a new cluster.
With --control it joins while the other still answers."""

import os
import signal

from rig import CONTROL, Deployment, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    c.setup()
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"config.json": os.urandom(8).hex().encode()}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    old, new = "gateway-0", "gateway-1"
    c.define("gateway", new)
    c.granary("key", "issue", "--out", c.path("etc"), new)
    frozen = Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-1")
    until("its report", lambda: looks(c, repo, "prod")["live"]["followers"])
    frozen.child.send_signal(signal.SIGSTOP)

    if not CONTROL:
        c.procs[old].send_signal(signal.SIGSTOP)
    c.start(new)
    c.ready(new)
    del c.gateways[0]
    if CONTROL:
        until("a whole status", lambda: not looks(c, repo, "prod").get("partial"))
        c.procs[old].send_signal(signal.SIGSTOP)
    Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-2")
    until("the old gateway to be down", lambda: any(n["name"] == old and n["state"] != "up" for n in c.status()["nodes"]))

    r = release(c, repo, "prod", second, "--wait", "--timeout=5s")
    return r.returncode != 0, f"--wait exited {r.returncode}, and gpu-1 is at {frozen.commit():.7}: {r.out[-300:]}"


main(may_miss(test), Deployment(hosts=1))
