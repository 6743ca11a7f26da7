"""`drain` of a host with a read-only disk neither ends nor fails once all control nodes have restarted, and `remove` refuses it.

A host's file system turns read-only, so it shows as `unwritable`, and the manual says to drain it. Cleanup has meanwhile freed a
bundle, whose shard that host cannot delete. All control nodes have also restarted, on their own folders, and lost nothing.

Right: the drain ends, as it does with --control, where the control nodes keep running. It needs root, for a mount.
"""

import subprocess
import time

from rig import CONTROL, Deployment, main, until
from rig.disks import own_mounts


def node(c, name):
    return next(n for n in c.status()["nodes"] if n["name"] == name)


def test(c):
    c.setup()
    c.push("admin/kept", "a.bin")
    c.push("admin/old", "b.bin")
    host = min(set(c.holders("admin/kept", "a.bin")) & set(c.holders("admin/old", "b.bin")))
    c.stop(host)
    subprocess.run(["mount", "-o", "bind,ro", c.dir(host), c.dir(host)], check=True)
    try:
        c.start(host)
        until("the host to be unwritable", lambda: node(c, host)["state"] == "unwritable")
        c.python("api.delete_repo('admin/old')")
        until("cleanup", lambda: c.granary("gc") and c.status()["bundles"]["total"] == 1, pause=1)
        if not CONTROL:
            c.stop(*c.names("control"))
            c.start(*c.names("control"))
            c.ready(*c.names("control"))
        until("the hub", lambda: c.granary("status", check=False).returncode == 0)

        began = time.time()
        drain = c.granary("drain", host, check=False, timeout=45)
        took, remove = time.time() - began, c.granary("remove", host, check=False)
        if drain.returncode == remove.returncode == 0:
            return True, f"the drain took {took:.0f} s, and the host was removed"
        moved = host not in c.bundles("admin/kept", "a.bin")[0]["hosts"]
        return False, (
            f"after {took:.0f} s drain gives {drain.out!r}; its shard has moved: {moved}; pieces_left is {node(c, host)['pieces_left']}; "
            f"status warns of {c.status()['warnings']}; remove gives {remove.out!r}"
        )
    finally:
        c.kill(host)
        subprocess.run(["umount", "-l", c.dir(host)], check=False)


own_mounts()
main(test, Deployment(config={"control": {"gc-grace": "3s"}}))
