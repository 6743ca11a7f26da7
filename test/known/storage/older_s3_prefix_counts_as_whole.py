"""Older copies of 21 hosts' prefixes are put back while the hosts run. `status` must stop calling a later file safe, as it is lost.

With --control the operator runs `fsck --deep` afterwards."""

import os

from rig import CONTROL, main, may_miss, wait
from rig.s3 import InS3


def test(c):
    c.setup()
    older = set(c.s3.shards())
    c.push("admin/m", "w.bin")
    hosts = c.holders("admin/m", "w.bin")
    c.drop_caches()
    for host in hosts[:21]:
        for shard in set(c.s3.shards(host)) - older:
            os.remove(shard)
    if CONTROL:
        c.granary("fsck", "--deep", check=False)
    if said := wait(lambda: (out := c.granary("status", check=False).stdout) and not out.startswith("Safe") and out, 60 if CONTROL else 8):
        return True, "status said: " + said.splitlines()[0]
    bad = c.unreadable(timeout=5)
    return not bad, f"status said Safe throughout; unreadable: {bad}"


main(may_miss(test), InS3())
