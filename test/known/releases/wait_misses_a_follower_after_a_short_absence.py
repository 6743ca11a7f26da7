"""`release --wait` exits 0 while a frozen follower lacks the release. It had started while one gateway was down, and the other
died before the first was back. With --control both gateways come back."""

import os
import signal

from rig import CONTROL, Cluster, main, may_miss, until, wait
from rig.followers import Follower, release
from rig.nodes import kill
from rig.script import read


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    one, other = c.names("gateway")

    def start(name, endpoint):
        follower = Follower(c, repo, "--revision=prod", "--no-peers", "--name=" + name, endpoint=endpoint)
        saved = [os.path.join(n["dir"], "followers-v1") for n in c.nodes("gateway") if n["url"] == endpoint]
        wait(lambda: os.path.exists(saved[0]) and name.encode() in read(saved[0]), 8, 0.2)
        return follower

    release(c, repo, "prod", first, check=True)
    start("gpu-1", c.gateways[0])
    kill(c, one)
    frozen = start("gpu-2", c.gateways[1])
    frozen.child.send_signal(signal.SIGSTOP)
    kill(c, other)
    c.sim("start", *([one, other] if CONTROL else [one]))
    until("the gateway to answer", lambda: c.granary("release", repo, "prod", check=False).returncode == 0)
    release(c, repo, "prod", second, check=True)
    r = c.granary("release", repo, "prod", "--wait", "--timeout=1s", check=False)
    return r.returncode != 0, f"--wait exited {r.returncode}, and gpu-2 is at {frozen.commit():.7}: {r.out[-300:]}"


main(may_miss(test), Cluster("--stagers=3", "--gateways=2", "--controls=1"))
