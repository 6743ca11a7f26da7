"""21 hosts of a bundle refuse reads for a while, with their shards intact. Once that is found, `status` and plain `fsck` call the file lost.

Right: they say that the hosts do not answer, as `fsck --deep` does. With --control 20 hosts refuse.
"""

import rig


@rig.may_miss
def scenario(c):
    refusing = []
    c.faults["host"] = lambda name, request, *_: rig.BREAK if name in refusing and request.startswith(b"GET /v1/pieces/") else None
    c.setup()
    c.push("admin/m", "w.bin")
    c.holders("admin/m", "w.bin")
    c.drop_caches()
    refusing += c.names("host")[: 20 if rig.CONTROL else 21]
    rig.say(c.run("fsck", "--deep", check=False, timeout=60).out)
    said = {command: c.run(command, check=False).out for command in ("fsck", "status")}
    lost = [f"{command}: {line}" for command, out in said.items() for line in out.splitlines() if "LOST" in line]
    refusing.clear()
    c.run("fsck", "--deep", check=False)
    rig.until("the file to read again", lambda: not c.unreadable(), 30)
    return not lost, f"the file reads once the hosts answer; said of it meanwhile: {lost}"


rig.main(scenario, hosts=30)
