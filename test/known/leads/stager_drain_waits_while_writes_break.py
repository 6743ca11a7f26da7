"""Every host answers probes and breaks every write, so a bundle stays staged. Draining one of its stagers neither ends nor fails, although a
fourth stager has room.

Right: the drain ends within 45 s, either way. With --control the hosts take no call at all.
"""

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import BREAK


@may_miss
def test(c):
    broken = []
    c.faults["host"] = lambda name, request, *_: BREAK if broken and (CONTROL or request.startswith(b"PUT ")) else None
    c.setup()
    broken.append(True)
    c.push("admin/m", "w.bin")
    stagers = lambda: c.bundles("admin/m", "w.bin")[0]["stagers"]
    drain = c.granary("drain", stagers()[0], check=False, timeout=45)
    return drain.returncode != 124, f"drain: {drain.out}; the copies are on {stagers()}"


main(test, Deployment(hosts=30, stagers=4))
