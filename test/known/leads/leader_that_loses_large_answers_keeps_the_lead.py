"""The leader's answers of over 16 kB do not reach the gateway. It keeps the lead, and a listing of 500 files fails.

Right: within 45 s the listing works, since the other control nodes have no such trouble. --control loses all of its answers to the gateway.
"""

import time

from rig import CONTROL, Deployment, main, may_miss, until
from rig.proxies import LOSE


@may_miss
def test(c):
    faulty, limit = [], 0 if CONTROL else 16_000
    c.faults["control"] = lambda name, request, _, answered: LOSE if name in faulty and answered > limit and b"gateway-0" in request else None
    c.setup()
    c.python("""
api.create_repo("admin/m")
api.create_commit("admin/m", [CommitOperationAdd(f"{i}.txt", b"%d" % i) for i in range(500)], commit_message="many")""")
    faulty.append(until("a leader", c.leader))
    status, end = 0, time.time() + 45
    while status != 200 and time.time() < end:
        time.sleep(1)
        status = c.http("/api/models/admin/m/tree/main", timeout=15)[0]
    return status == 200, f"the listing got {status or 'no answer'}; the leader was {faulty[0]}, and is {c.leader()}"


main(test, Deployment(hosts=1))
