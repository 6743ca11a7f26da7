"""Each new leader forgets how much auditing was due, so a hub of N bundles is never audited while leaders last under 1/(2N) of the period.

Audits read every shard within --audit-every, which is 45 s here. The hub has one bundle, and one of its shards rots. The leader is
restarted every 45 s, and nobody pushes or pulls. Each leader counts the hub as busy for its first 30 s, so four have 60 s to audit in.
Right: the shard is found and rebuilt. --control restarts other control nodes. --many gives the hub 12 bundles.
"""

import glob
import os
import sys
import time

import rig


def scenario(c):
    c.setup()
    c.push("admin/m", "model.bin", size=3 << 20)
    for i in range(11 if "--many" in sys.argv else 0):
        c.push("admin/m", f"{int(i)}.bin")
    c.placed()
    bundle = c.bundles("admin/m", "model.bin")[0]
    shards = lambda host: glob.glob(f"{c.dir(host)}/pieces-v1/0*/{bundle['generation']:016x}-*")
    host = max(bundle["hosts"], key=lambda h: shards(h)[0][-2:])
    with open(shards(host)[0], "r+b") as f:
        f.seek(1000)
        f.write(os.urandom(100))
    began, restarts = time.time(), 0
    while time.time() - began < 179:
        leader = c.leader()
        victim = next(n for n in c.names("control") if (n != leader) == rig.CONTROL)
        c.stop(victim)
        c.start(victim)
        c.ready(victim)
        restarts += 1
        time.sleep(max(began + 45 * restarts - time.time(), 0))
        if host not in c.bundles("admin/m", "model.bin")[0]["hosts"]:
            return True, f"the rotten shard was replaced within {time.time() - began:.0f} s"
    return (
        False,
        f"after four periods the rotten shard still counts; the bundle has had no audit for {c.status()['unaudited_age_seconds']:.0f} s, and status says '{c.run('status').out.splitlines()[0]}'",
    )


rig.main(scenario, control_config={"audit-every": "45s"})
