"""One user reads a model of 60 shards, each of which the upstream takes 4 s to send. Another then reads a model of one tiny file,
and waits until nearly all of the first has arrived. --control reads the small one alone."""

import os
import threading
import time

from rig import CONTROL, SMALL, Cluster, RigError, main, until
from rig.upstream import Large, Upstream

up = Upstream()


def shards_begun():
    return sum("/org/large/resolve/" in path for _, path, _ in up.asked)


def test(c):
    bob = c.user("bob")
    up.put("org/large", {f"model-{i:05}.bin": Large(os.urandom(100_000)) for i in range(60)})
    up.put("org/small", {"config.json": b"{}"})
    up.fault = lambda h: "/org/large/resolve/" in h.path and time.sleep(4)
    if not CONTROL:
        threading.Thread(target=c.get, args=("org/large", "model-00000.bin"), daemon=True).start()
        until("the large import to be under way", lambda: shards_begun() > 4)
    began, before = time.time(), shards_begun()
    if c.hf("download", "org/small", "config.json", token=bob, check=False, timeout=180).returncode:
        raise RigError("the small model was not mirrored")
    passed = shards_begun() - before
    return passed < 40, f"a 2-byte model took {time.time() - began:.0f} s, in which {passed} of the other's {60 - before} remaining shards went first"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url))
