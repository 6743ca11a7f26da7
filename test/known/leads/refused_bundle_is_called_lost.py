"""21 hosts of a bundle refuse reads for a while, with their shards intact. Once that is found, `status` and plain `fsck` call the file lost.

Right: they say that the hosts do not answer, as `fsck --deep` does. With --control 20 hosts refuse.
"""

from rig import CONTROL, Deployment, main, may_miss, say, until
from rig.proxies import BREAK


@may_miss
def test(c):
    refusing = []
    c.faults["host"] = lambda name, request, *_: BREAK if name in refusing and request.startswith(b"GET /v1/pieces/") else None
    c.setup()
    c.push("admin/m", "w.bin")
    c.holders("admin/m", "w.bin")
    c.drop_caches()
    refusing += c.names("host")[: 20 if CONTROL else 21]
    say(c.granary("fsck", "--deep", check=False, timeout=60).out)
    said = {command: c.granary(command, check=False).out for command in ("fsck", "status")}
    lost = [f"{command}: {line}" for command, out in said.items() for line in out.splitlines() if "LOST" in line]
    refusing.clear()
    c.granary("fsck", "--deep", check=False)
    until("the file to read again", lambda: not c.unreadable(), 30)
    return not lost, f"the file reads once the hosts answer; said of it meanwhile: {lost}"


main(test, Deployment(hosts=30))
