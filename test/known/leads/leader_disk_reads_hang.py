"""A leader whose disk hangs on reads (bad sectors, retried for ever) keeps the lead, and no commit succeeds any more.

The control nodes are restarted first, so that the catalog is in their files and not only in memory, as any large one is.
Right: another node takes over, and a push succeeds within a minute. --control hangs the reads of a node that does not lead.
"""

import time

import rig

rig.own_mounts()


def scenario(c):
    c.setup()
    controls = c.names("control")
    c.push("admin/m", "first.bin")
    c.python("""
import os
for r in range(4):
    api.create_repo(f"admin/d{r}")
    api.create_commit(f"admin/d{r}", [CommitOperationAdd(f"{i}.txt", os.urandom(1000).hex().encode()) for i in range(200)], commit_message="m")""")
    c.placed()
    c.stop(*controls)
    c.start(*controls)
    c.ready(*controls)
    leader = c.leader()
    victim = next(n for n in controls if (n == leader) != rig.CONTROL)
    c.disks[victim].hang_reads()
    began = time.time()
    first = c.push("admin/d1", "second.bin", check=False, timeout=60)
    took = time.time() - began
    other = rig.http(c.endpoint() + "/api/repos/create", c.token, {"name": "other"}, timeout=20)[0]
    status = c.run("control", "status", check=False, timeout=20)
    rig.say(status.returncode, status.out, c.ops(victim, "/readyz"))
    return (
        first.returncode == 0 and other == 200,
        f"reads hang on {victim}, and {leader} led; a push exited with {int(first.returncode)} after {took:.0f} s; creating a repository then gave HTTP {int(other)}; {c.leader()} leads",
    )


rig.main(scenario, disks={"control": "fuse"})
