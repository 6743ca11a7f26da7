"""21 live hosts lose their shards of a bundle, and a download meets that. The repository is deleted, and cleanup deletes the bundle.
`fsck` is clean, but a host that no longer has the shard cannot be drained.

Right: the drain ends. --control has no download, so a listing finds the loss first.
"""

import contextlib
import os
import time

import rig


def scenario(c):
    c.setup()
    c.push("admin/m", "w.bin")
    c.placed()
    hosts = c.bundles("admin/m", "w.bin")[0]["hosts"]
    rig.until("a backup", lambda: c.run("control", "backup", check=False).returncode == 0, 60, 1)
    c.drop_caches()
    for host in hosts[:21]:
        for folder, _, names in os.walk(c.dir(host)):
            for path in (os.path.join(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):  # the host is running
                    if os.path.getsize(path) > 150_000:
                        os.remove(path)
    if not rig.CONTROL:
        c.get("admin/m", "w.bin")
        time.sleep(2)
    c.run("fsck", check=False)
    c.python("api.delete_repo('admin/m')")
    for _ in range(3):
        time.sleep(2)
        c.run("gc")
    c.run("fsck")
    drain = c.run("drain", hosts[0], check=False, timeout=40)
    return drain.returncode == 0, "fsck is clean; drain: " + drain.out


rig.main(scenario, hosts=33, control_config={"gc-grace": "1s"})
