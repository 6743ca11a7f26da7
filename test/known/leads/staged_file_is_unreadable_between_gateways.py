"""One gateway lacks the hosts, and the other the stagers. The first stays ready and reaches every copy of a staged file, but cannot serve it.

With only three hosts, the file stays staged. Right: it reads. --control cuts only the first gateway.
"""

from rig import CONTROL, Deployment, main, may_miss, until
from rig.proxies import LOSE


@may_miss
def test(c):
    cut = {}
    lose = lambda name, request, *_: LOSE if (gateway := cut.get(name.split("-")[0])) and gateway.encode() in request else None
    c.faults.update(host=lose, stager=lose)
    c.setup()
    c.push("admin/m", "w.bin")
    c.drop_caches()
    cut.update(host="gateway-0", stager=None if CONTROL else "gateway-1")
    ready = "gateway-1" if CONTROL else "gateway-0"
    warnings = lambda: c.granary("status", check=False).out.count(" cannot reach the ")
    until("the cuts to be seen", lambda: warnings() == (1 if CONTROL else 2), 40, 1)
    until("one gateway to be ready", lambda: [g for g in c.names("gateway") if c.ops(g, "/readyz")[0] == 200] == [ready], 20)
    bad = c.unreadable(endpoint=c.gateways[1 if CONTROL else 0], timeout=30)
    return not bad, f"unreadable through {ready}, which is ready: {bad}"


main(test, Deployment(hosts=3, gateways=2))
