"""When the leader's file system is frozen, commands stop for over 5 s. A leader that is frozen altogether is replaced within 2 s.

Right: no command waits more than 3 s, which allows a second for a busy machine. --control freezes the leader's process.
"""

import signal
import time

import rig

rig.own_mounts()


def scenario(c):
    c.setup()
    c.push("admin/m", "first.bin")
    leader = c.leader()
    if rig.CONTROL:
        c.procs[leader].send_signal(signal.SIGSTOP)
    else:
        c.disks[leader].freeze()
    end, waits = time.time() + 20, []
    while time.time() < end:
        began = time.time()
        code, _ = rig.http(c.endpoint() + "/api/repos/create", c.token, {"name": f"r{len(waits)}"}, timeout=60)
        waits.append((round(time.time() - began, 1), code))
        time.sleep(0.2)
    c.push("admin/m", "second.bin")
    rig.say(c.run("control", "status", check=False).out, "\n", "" if rig.CONTROL else c.ops(leader, "/readyz"), c.run("status").out)
    worst = max(waits)
    return (
        worst[0] <= 3 and not c.unreadable(),
        f"the slowest of {len(waits)} commands took {worst[0]:.1f} s (HTTP {worst[1]}); the lead went from {leader} to {c.status()['leader']}",
    )


rig.main(scenario, disks={"control": "xfs"})
