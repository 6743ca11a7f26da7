"""Once a file whose tensors were reordered is recoded, a cold read asks the hosts for one tensor after another.

Two versions of a 48 MiB adapter with tensors of 16 KiB are uploaded, the second with its tensors in another order. After recoding, the
second is downloaded cold from hosts that take 20 ms to answer. The hosts should send it about once.
With --control, both have their tensors in one order."""

import random
import time

from rig import CONTROL, LEAST, Cluster, RigError, main, say, wait, weights
from rig.stored import gc, is_patched, sent_by_hosts
from rig.weights import step

REPO, PATH, TENSORS, EACH = "admin/m", "adapter_model.safetensors", 3072, 16 << 10


def test(c):
    names, data = [f"{n:06x}" for n in random.Random(1).sample(range(1 << 24), TENSORS)], weights.first(TENSORS * EACH)
    for version in range(2):
        tensors = [(name, data[i * EACH : (i + 1) * EACH]) for i, name in enumerate(names)]
        c.push(REPO, PATH, weights.save(sorted(tensors) if version == 1 and not CONTROL else tensors))
        c.placed()
        data = step(data, version)
    gc(c)  # Recoding follows each pass, and otherwise comes within five minutes.
    say("stored as a patch:", wait(lambda: is_patched(c, REPO, PATH), 45))
    c.placed()
    time.sleep(2)

    c.sim("drop-caches")
    c.sim("set", "host", "--latency=20ms")
    before, began = sent_by_hosts(c), time.time()
    if bad := c.unreadable(timeout=300):
        raise RigError(f"unreadable: {bad}")
    times = (sent_by_hosts(c) - before) / (TENSORS * EACH)
    return times < 2.5, f"the download took {time.time() - began:.0f} s, and the hosts sent {times:.1f} times the file"


main(test, Cluster(*LEAST))
