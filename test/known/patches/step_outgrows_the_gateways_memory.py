"""A step whose patch outgrows the gateways' memory takes many times as long to pull.

It is scaled down: a gateway of 1 GiB keeps about 23 MB of patches, and the step's is about 35 MB. During the pull, stagers and hosts
have slow links, over which that patch would take a few seconds. With --control the gateway has 3 GiB."""

import json
import shutil
import time

from rig import CONTROL, LEAST, Cluster, main, may_miss, say
from rig.weights import Weights


def test(c):
    repo, shards = "admin/m", {f"model-{i + 1:05}-of-00010.safetensors": Weights(60 << 20, i) for i in range(10)}

    def push(step, advance):
        for name, weights in shards.items():
            folder = c.folder(step, {name: advance(weights).file()})
        return json.loads(c.granary("push", repo, folder, "--json", home="trainer").stdout)["bytes"]["sent"]

    def pull(**how):
        return c.granary("pull", repo, "--no-peers", "--json", "--local-dir", c.path("server"), **how)

    push("one", lambda weights: weights)
    pull()
    c.placed()
    sent = push("two", lambda weights: weights.step(0.19))
    shutil.rmtree(c.path("one"))
    shutil.rmtree(c.path("two"))
    c.placed()
    c.sim("set", "stager", "--bandwidth=5MB")
    c.sim("set", "host", "--bandwidth=200kB")
    began = time.time()
    r = pull(check=False, timeout=90)
    took = time.time() - began
    say(r.stdout.strip())
    return r.returncode == 0 and took < 20, f"the trainer sent {sent / 1e6:.0f} MB, and the pull exited {r.returncode} after {took:.1f} s"


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=" + ("3GiB" if CONTROL else "1GiB"), "--stager-memory=1GiB", "--cache-size=64MiB"))
