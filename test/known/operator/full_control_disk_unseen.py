"""The disks of three control nodes fill, so the hub takes no change. Needs root, for small file systems in a mount namespace of its own.

Right: the monitoring shows it: those nodes fail /readyz, or granary_control_voting, on which GranaryControlNodeOut rests, falls below 5.
--control fills no disk.
"""

import os
import re
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])
import rig


def scenario(c):
    dirs = [c.dir(f"control-{int(i)}") for i in range(5)]
    try:
        for d in dirs:
            os.makedirs(d)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", d], check=True)
        c.setup()
        c.push("admin/model", "w.bin")
        leader = c.leader()
        full = [n for n in c.names("control") if n != leader][:3]
        for n in [] if rig.CONTROL else full:
            free = os.statvfs(c.dir(n))
            with open(os.path.join(c.dir(n), "filler"), "wb") as f:
                os.posix_fallocate(f.fileno(), 0, free.f_bavail * free.f_frsize - (10 << 20))
        time.sleep(5)
        created, _ = rig.http(c.endpoint() + "/api/repos/create", c.token, {"name": "another"}, timeout=15)
        ready = [c.ops(n, "/readyz")[0] for n in full]
        voting = sum(int(re.search(r"^granary_control_voting (\d)", c.ops(n, "/metrics")[1], re.MULTILINE).group(1)) for n in c.names("control"))
        seen = f"creating a repository: {created or 'no answer in 15 s'}; /readyz of the three: {ready}; sum(granary_control_voting): {int(voting)}; status: {c.run('status', check=False).out.splitlines()[0]}"
        return created == 200 or 200 not in ready or voting < 5, seen
    finally:
        c.kill(*list(c.procs))
        for d in dirs:
            subprocess.run(["umount", d], check=False)


rig.main(scenario)
