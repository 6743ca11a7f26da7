"""A bundle that was placed while the leader was cut off from the hosts stays in staging while one of its hosts is down.

With 35 other hosts up, it should leave within a minute, and not after --host-lost-after. With --control no host dies."""

import time

from rig import CONTROL, LEAST, Cluster, main, may_miss, say, until, wait
from rig.nodes import kill


def test(c):
    c.sim("partition", "control", "--from=host")
    until("the leader to lose the hosts", lambda: all(n["state"] != "up" for n in c.status()["nodes"] if n["name"].startswith("host")), 60, 1)
    time.sleep(25)  # until the catalog records them as down
    c.push("admin/m", "w.bin")
    hosts = wait(lambda: len(got := c.bundles("admin/m", "w.bin")[0]["hosts"]) >= 30 and got, 30)
    say(c.bundles("admin/m", "w.bin"))
    if hosts and not CONTROL:
        kill(c, hosts[0])
    c.sim("heal")
    freed = wait(lambda: c.status()["staging"]["used_bytes"] == 0, 75, 1)
    b = c.bundles("admin/m", "w.bin")[0]
    return freed, f"after the cut the bundle is {b['state']}, with {b['within_reach']} within reach"


main(may_miss(test), Cluster(*LEAST, "--hosts=36", "--host-lost-after=1h"))
