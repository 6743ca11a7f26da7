"""Every host is up and has its shard, but 22 of 30 answer 20 s late. A download should be slow, and not impossible."""

import time

from rig import SMALL, Cluster, main, weights
from rig.late_hosts import FIRST, place_and_delay


def test(c):
    place_and_delay(c)
    began, statuses = time.time(), []
    while time.time() - began < 170 and 200 not in statuses:
        status, body = c.get("admin/m", "model.safetensors", timeout=max(1, began + 170 - time.time()))
        statuses.append(status)
    said = c.granary("status").out.splitlines()[0]
    return body == weights.safetensors(FIRST), f"downloads got {statuses} in {time.time() - began:.0f} s; status says: {said}"


main(test, Cluster(*SMALL, "--host-lost-after=1h"))
