"""A model has a branch for each training step, as OLMo does. After `main` and 256 of those have been read, the upstream goes down.
`main` is no longer served, although all its files are here. --control reads 20 branches."""

import os

from rig import CONTROL, SMALL, Cluster, RigError, main, say
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    weights = Large(os.urandom(300_000))
    up.put("org/model", {"w.bin": weights})
    step = up.put("org/model", {"w.bin": Large(os.urandom(300_000))}, ref="step0")
    if c.get("org/model", "w.bin") != (200, weights):
        raise RigError("main was not mirrored")
    for i in range(20 if CONTROL else 256):
        up.refs["org/model"][f"step{i}"] = step  # one commit for all, to save time
        if c.http(f"/api/models/org/model/revision/step{i}")[0] != 200:
            raise RigError(f"step{i} was not mirrored")
        if i % 50 == 0 and c.get("org/model", "w.bin") != (200, weights):  # main stays in use
            raise RigError("main was not served")
    up.down()
    status, body = c.get("org/model", "w.bin")
    r = c.hf("download", "org/model", check=False)
    say("hf download:", r.returncode, r.out[-300:])
    return (status, body) == (200, weights), f"with the upstream down, main gives {status} {'' if status == 200 else body[:100].decode()}"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url))
