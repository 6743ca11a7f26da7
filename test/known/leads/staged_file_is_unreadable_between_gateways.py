"""One gateway lacks the hosts, and the other the stagers. The first stays ready and reaches every copy of a staged file, but cannot serve it.

With only three hosts, the file stays staged. Right: it reads. --control cuts only the first gateway.
"""

import rig


@rig.may_miss
def scenario(c):
    cut = {}
    lose = lambda name, request, *_: rig.LOSE if (gateway := cut.get(name.split("-")[0])) and gateway.encode() in request else None
    c.faults.update(host=lose, stager=lose)
    c.setup()
    c.push("admin/m", "w.bin")
    c.drop_caches()
    cut.update(host="gateway-0", stager=None if rig.CONTROL else "gateway-1")
    ready = "gateway-1" if rig.CONTROL else "gateway-0"
    warnings = lambda: c.run("status", check=False).out.count(" cannot reach the ")
    rig.until("the cuts to be seen", lambda: warnings() == (1 if rig.CONTROL else 2), 40, 1)
    rig.until("one gateway to be ready", lambda: [g for g in c.names("gateway") if c.ops(g, "/readyz")[0] == 200] == [ready], 20)
    bad = c.unreadable(gateway=ready, timeout=30)
    return not bad, f"unreadable through {ready}, which is ready: {bad}"


rig.main(scenario, hosts=3, gateways=2)
