"""After the first patch on a base, that base is the first kept copy to go, before any one-off upload's.

A run pushes two steps. Others then upload a little more than the stagers hold, one file at a time. The run's next step must find its
base on the stagers, and so need next to nothing from the hosts. With --control the run has pushed three steps."""

import time

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.stored import is_patched, sent_by_hosts
from rig.weights import versions

REPO, PATH, SIZE = "admin/run", "model.safetensors", 24 << 20


def test(c):
    *earlier, last = versions(SIZE, 4 if CONTROL else 3)
    for data in earlier:
        c.push(REPO, PATH, data)
        c.placed()
    if not is_patched(c, REPO, PATH):
        raise Missed("the step is no patch")

    for i in range(18):
        c.push(f"admin/bulk-{i}", "rows.dat", size=36 << 20)
        c.pushed.clear()
        c.placed()

    before = sent_by_hosts(c)
    c.push(REPO, PATH, last)
    until("the last step to be a patch", lambda: is_patched(c, REPO, PATH))
    time.sleep(1)
    read = sent_by_hosts(c) - before
    return read < SIZE / 2, f"the next step of {SIZE >> 20} MiB made the hosts send {read / 2**20:.1f} MiB"


main(may_miss(test), Cluster(*LEAST, "--staging-size=160MiB", "--repair-bandwidth=1kB"))
