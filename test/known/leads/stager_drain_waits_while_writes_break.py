"""Every host answers probes and breaks every write, so a bundle stays staged. Draining one of its stagers neither ends nor fails, although a
fourth stager has room.

Right: the drain ends within 45 s, either way. With --control the hosts take no call at all.
"""

import rig


@rig.may_miss
def scenario(c):
    broken = []
    c.faults["host"] = lambda name, request, *_: rig.BREAK if broken and (rig.CONTROL or request.startswith(b"PUT ")) else None
    c.setup()
    broken.append(True)
    c.push("admin/m", "w.bin")
    stagers = lambda: c.bundles("admin/m", "w.bin")[0]["stagers"]
    drain = c.run("drain", stagers()[0], check=False, timeout=45)
    return drain.returncode != 124, f"drain: {drain.out}; the copies are on {stagers()}"


rig.main(scenario, hosts=30, stagers=4)
