"""Every control disk takes 3 s for a sync, and the leader dies. The other four hold election after election, and none wins.

Right: within 45 s a change is made. --control leaves the leader alive, which goes on making changes on those disks.
"""

import json
import time

import rig


@rig.may_miss
def scenario(c):
    c.setup()
    views = lambda: json.loads(c.run("control", "status", "--json", check=False).stdout or "[]")
    term = lambda: max((view["term"] for view in views()), default=0)
    leader, before = rig.until("a leader", c.leader), rig.until("the term", term)
    for disk in c.disks.values():
        disk.before_sync = lambda path: time.sleep(3)
    if not rig.CONTROL:
        c.kill(leader)
    status, _ = rig.http(c.endpoint() + "/api/repos/create", c.token, {"name": "m"}, timeout=45)
    elections = term() - before
    return status == 200 or elections < 4, f"the change got {status or 'no answer'} after {elections} elections"


rig.own_mounts()
rig.main(scenario, hosts=1, disks={"control": "fuse"})
