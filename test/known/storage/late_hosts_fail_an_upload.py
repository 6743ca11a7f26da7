"""The stagers keep no copy of the previous version, and 22 of its 30 hosts answer 20 s late. The next upload should only be slower."""

import time

from rig import SMALL, Cluster, main, weights
from rig.late_hosts import FIRST, place_and_delay, upload


def test(c):
    place_and_delay(c)
    began = time.time()
    r = upload(c, "next", weights.first(2 << 20, 1) + FIRST[2 << 20 :], check=False, timeout=200)
    return r.returncode == 0, f"hf upload exited {r.returncode} after {time.time() - began:.0f} s: {r.out[-300:]}"


main(test, Cluster(*SMALL, "--host-lost-after=1h"))
