"""While two gateways cannot reach each other, `release --wait` on one exits 0 although a follower has reported its failure
to the other. Both gateways are up, and the answer is not marked as partial. With --control nothing is cut."""

import os
import time

from rig import CONTROL, Cluster, Missed, main, until
from rig.followers import Follower, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "config.json": config}).oid for config in (b"small", b"large"))
    release(c, repo, "prod", first, check=True)
    time.sleep(6)  # A gateway that has just started asks the others.
    if not CONTROL:
        one, other = c.names("gateway")
        c.sim("partition", one, "--from", other)
    Follower(c, repo, "--revision=prod", "--name=gpu-1", "--exec=sleep 5", endpoint=c.gateways[0])
    failing = Follower(c, repo, "--revision=prod", "--name=gpu-2", "--exec=grep -q small $GRANARY_PATH/config.json", endpoint=c.gateways[1])
    r = release(c, repo, "prod", second, "--wait", "--timeout=40s")
    until("gpu-2's reload to fail", lambda: "--exec failed" in failing.said())
    there = c.granary("release", repo, "prod", endpoint=c.gateways[1]).out
    if "gpu-2" not in there:
        raise Missed("gpu-2's failure has not reached the hub: " + there)
    return r.returncode != 0, f"--wait exited {r.returncode}: {r.out[-200:]}. The other gateway says: {there}"


main(test, Cluster("--stagers=3", "--gateways=2", "--controls=1"))
