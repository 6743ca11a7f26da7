"""A leader whose disk takes 3 s for each sync keeps the lead, and every push takes many times that, though four nodes have good disks.

Right: the lead moves, or commits do not wait for that one disk. After 15 s to notice, a push of 2 MB must take at most 5 s longer
than before, as it does when the leader is frozen altogether. --control slows the disk of a node that does not lead.
"""

import time

import rig

rig.own_mounts()


def timed_push(c, name):
    began = time.time()
    code = c.push("admin/m", name, check=False, timeout=70).returncode
    return time.time() - began, code


def scenario(c):
    c.setup()
    c.push("admin/m", "first.bin")
    usual, _ = timed_push(c, "usual.bin")
    leader = c.leader()
    victim = next(n for n in c.names("control") if (n == leader) != rig.CONTROL)
    disk = c.disks[victim]
    disk.before_sync = lambda _: disk.ended.wait(3)
    end, i = time.time() + 15, 0
    while time.time() < end:
        i += 1
        rig.http(c.endpoint() + "/api/repos/create", c.token, {"name": f"r{i}"})
        time.sleep(0.5)
    took, code = timed_push(c, "slow.bin")
    began = time.time()
    c.get("admin/m", ".gitattributes")
    read = time.time() - began
    status = c.run("status", check=False).out
    words = f"a push took {took:.1f} s (exit {int(code)}) and a small read {read:.1f} s, against {usual:.1f} s for a push before; {victim} has the slow disk, and {c.leader()} leads"
    rig.say(status, "\n", c.run("control", "status").out, c.ops(victim, "/readyz"))
    return code == 0 and took < usual + 5, words


rig.main(scenario, disks={"control": "fuse"})
