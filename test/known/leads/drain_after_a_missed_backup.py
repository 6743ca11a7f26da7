"""A newer backup, with a file that is only staged, was taken while half of 60 hosts were off. The older one is restored while the other half is off.
The search ends without finding the newer one, and the stagers drain as empty. The hosts return, the newer backup is restored, and its file is lost.

Right: the drain waits or fails, or the file is whole. --control leaves ten of the newer backup's hosts on.
"""

import re

import rig


def backup(c):
    out = rig.until("a backup", lambda: (r := c.run("control", "backup", check=False)).returncode == 0 and r.out, 60, 1)
    return re.search(r"\d+", out)[0]


def restore(c, which):
    controls, members = c.names("control"), [n for n in c.procs if n.startswith(("stager", "gateway"))]
    c.stop(*controls)
    c.empty(*controls)
    c.run(
        "control", "restore", "--dir", c.dir("control-0"), "--hosts", ",".join(c.peer(h) for h in c.names("host") if h in c.procs), "--backup", which
    )
    c.start(*controls)
    c.stop(*members)
    c.start(*members)
    c.ready(*controls, *members)


def only(c, up):
    hosts = c.names("host")
    c.kill(*[h for h in hosts if h not in up])
    c.start(*[h for h in up if h not in c.procs])
    rig.until("the hosts", lambda: all((s == "up") == (n in up) for n, s in c.states().items() if n in hosts))


@rig.may_miss
def scenario(c):
    c.setup()
    old, hosts = c.names("stager"), c.names("host")
    only(c, hosts[30:])  # only so that the script knows where each backup lies
    first = backup(c)
    c.kill(*hosts)
    c.push("admin/m", "w.bin")  # it stays staged, as in any backlog
    c.stop(*old)
    only(c, hosts[:30])
    second = backup(c)
    away = hosts[: 20 if rig.CONTROL else 30]
    c.stop(*c.names("control"))
    c.kill(*away)
    c.start(*hosts[30:])
    c.ready(*hosts[30:])
    restore(c, first)
    new = ["stager-3", "stager-4", "stager-5"]
    for name in new:
        c.define(name)
    c.issue(*new)
    c.start(*old, *new)
    c.ready(*old, *new)
    c.run("fsck")
    drain = c.run("drain", *old, check=False, timeout=30)
    rig.say(c.run("status").out)
    if drain.returncode:
        return True, "drain: " + drain.out
    for name in old:
        c.run("remove", name)
    c.stop(*old)
    c.empty(*old)
    c.start(*away)
    c.ready(*away)
    restore(c, second)
    c.start(*old)
    c.ready(*old)
    fsck = c.run("fsck", check=False)
    return fsck.returncode == 0, f"{drain.out}. After restoring the newer backup: {fsck.out}"


rig.main(scenario, hosts=60)
