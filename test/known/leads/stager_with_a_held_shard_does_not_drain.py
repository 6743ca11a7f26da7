"""Copying a file has its bundle topped up, and three stagers hold the missing shard. The only host that could take it is then lost, which
leaves 29. Draining one of those stagers fails, although a fourth has room.

Right: the drain ends with 0. --control keeps that host.
"""

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import LOSE


@may_miss
def test(c):
    stalled = []
    c.faults["host"] = lambda name, request, *_: LOSE if stalled and request.startswith(b"PUT ") else None
    c.setup()
    c.push("admin/m", "a.bin")
    hosts = c.holders("admin/m", "a.bin")

    def lose(*names):
        c.kill(*names)
        for name in names:
            c.granary("remove", "--force", name)

    stalled.append(True)
    lose(hosts[0])
    c.python("api.create_commit('admin/m', [CommitOperationCopy('a.bin', 'b.bin')], commit_message='copy')")
    holders = c.bundles("admin/m", "b.bin")[0].get("held_on")
    if not holders:
        return True, "the race was missed: no stager holds a shard"
    lose(*(h for h in c.names("host") if h not in hosts and not CONTROL))
    stalled.clear()
    drain = c.granary("drain", holders[0], check=False, timeout=60)
    return drain.returncode == 0, f"drain exited {drain.returncode}: {drain.out}"


main(test, Deployment(hosts=31, stagers=4))
