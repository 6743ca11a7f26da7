"""Eleven hosts of a bundle answer probes, and stall in the middle of each shard. `fsck --deep` of that one small file takes minutes.

Right: it ends within a minute. --control has no fault.
"""

import time

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import LOSE


@may_miss
def test(c):
    stalling = []
    c.faults["host"] = lambda name, request, sent, answered: LOSE if name in stalling and answered > 100_000 else None
    c.setup()
    c.push("admin/m", "w.bin", size=4 << 20)
    c.holders("admin/m", "w.bin")
    stalling += c.names("host")[: 0 if CONTROL else 11]
    began = time.time()
    fsck = c.granary("fsck", "--deep", check=False, timeout=60)
    return fsck.returncode != 124, f"fsck --deep after {time.time() - began:.0f} s: {fsck.out[-200:]}"


main(test, Deployment(hosts=30))
