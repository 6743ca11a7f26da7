"""`release --wait` exits 0 while a frozen follower lacks the release. Only a gateway that joined while the other was down had heard of it.
That one saves no reports in its first ten minutes, and was restarted. With --control it is not."""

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
    Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-1")

    c.stop(old)
    c.start(old)  # Otherwise the new one would take the cluster for a new one too.
    c.ready(old)
    until("a whole status", lambda: not looks(c, repo, "prod").get("partial"))
    c.stop(old)
    c.start(new)
    c.ready(new)
    frozen = Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-2", endpoint=c.gateways[1])
    until("its report", lambda: looks(c, repo, "prod", endpoint=c.gateways[1])["live"]["followers"])
    frozen.child.send_signal(signal.SIGSTOP)
    if not CONTROL:
        c.stop(new)
        c.start(new)
        c.ready(new)
    c.start(old)
    c.ready(old)
    until("a whole status", lambda: not looks(c, repo, "prod").get("partial"))

    r = release(c, repo, "prod", second, "--wait", "--timeout=5s")
    return r.returncode != 0, f"--wait exited {r.returncode}, and gpu-2 is at {frozen.commit():.7}: {r.out[-300:]}"


main(may_miss(test), Deployment(hosts=1))
