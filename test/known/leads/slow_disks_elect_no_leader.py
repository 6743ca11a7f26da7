"""Every control disk takes 3 s for a sync, and the leader dies. The other four hold election after election, and none wins.

Right: within 45 s a change is made. --control leaves the leader alive, which goes on making changes on those disks.
"""

import json
import time

from rig import CONTROL, Deployment, main, may_miss, until
from rig.disks import own_mounts


@may_miss
def test(c):
    c.setup()
    views = lambda: json.loads(c.granary("control", "status", "--json", check=False).stdout or "[]")
    term = lambda: max((view["term"] for view in views()), default=0)
    leader, before = until("a leader", c.leader), until("the term", term)
    for disk in c.disks.values():
        disk.before_sync = lambda path: time.sleep(3)
    if not CONTROL:
        c.kill(leader)
    status, _ = c.http("/api/repos/create", {"name": "m"}, timeout=45)
    elections = term() - before
    return status == 200 or elections < 4, f"the change got {status or 'no answer'} after {elections} elections"


own_mounts()
main(test, Deployment(hosts=1, fuse=["control"]))
