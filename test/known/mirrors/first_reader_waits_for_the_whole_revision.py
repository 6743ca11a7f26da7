"""A mirror's first reader asks for config.json alone. It must get that while the upstream is still slow to send the weights.

With --control the model has been downloaded before."""

import os
import threading

from rig import CONTROL, LEAST, Cluster, finish, hf, main, may_miss, until, wait
from rig.script import Late
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    held, go = threading.Event(), threading.Event()

    def hold_weights(h):
        if h.path.endswith("/model.bin"):
            held.set()
            go.wait()

    up.put("org/model", {"config.json": b"{}", "model.bin": Large(os.urandom(1 << 20))})
    if CONTROL:
        c.hf("download", "org/model")
    up.fault = hold_weights
    reader = c.spawn(hf("download", "org/model", "config.json"))
    until("the import or the answer", lambda: held.is_set() or reader.poll() is not None)
    in_time = wait(lambda: reader.poll() is not None, 6)
    go.set()
    code, out = finish(reader)
    if code != 0:
        raise Late("the download did not succeed: " + out[-300:])
    return in_time, f"config.json came {'without' if in_time else 'only after'} the weights"


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=2GiB", "--upstream", up.url))
