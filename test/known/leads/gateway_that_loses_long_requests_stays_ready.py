"""One gateway's route to the stagers loses requests of over 16 kB. It stays ready, and a push through it hangs.

Right: within 40 s it steps aside for the other gateway, or the push ends. --control loses requests of over 1,500 bytes.
"""

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import LOSE


@may_miss
def test(c):
    limit = []
    c.faults["stager"] = lambda name, request, sent, _: LOSE if limit and sent > limit[0] and b"gateway-0" in request else None
    c.setup()
    limit.append(1500 if CONTROL else 16_000)
    c.push("admin/m", "a.bin", endpoint=c.gateways[1])
    push = c.push("admin/m", "b.bin", check=False, timeout=40)
    ready = c.ops("gateway-0", "/readyz")[0]
    return push.returncode == 0 or ready != 200, f"the push ended with {push.out[-100:]!r}, and /readyz gives {ready}"


main(test, Deployment(hosts=1, gateways=2))
