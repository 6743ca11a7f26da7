"""21 live hosts lose their shards of a bundle, and a download meets that. The repository is deleted, and cleanup deletes the bundle.
`fsck` is clean, but a host that no longer has the shard cannot be drained.

Right: the drain ends. --control has no download, so a listing finds the loss first.
"""

import contextlib
import os
import time

from rig import CONTROL, Deployment, main


def test(c):
    c.setup()
    c.push("admin/m", "w.bin")
    c.placed()
    hosts = c.bundles("admin/m", "w.bin")[0]["hosts"]
    c.backup()
    c.drop_caches()
    for host in hosts[:21]:
        for folder, _, names in os.walk(c.dir(host)):
            for path in (os.path.join(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):  # the host is running
                    if os.path.getsize(path) > 150_000:
                        os.remove(path)
    if not CONTROL:
        c.get("admin/m", "w.bin")
        time.sleep(2)
    c.granary("fsck", check=False)
    c.python("api.delete_repo('admin/m')")
    for _ in range(3):
        time.sleep(2)
        c.granary("gc")
    c.granary("fsck")
    drain = c.granary("drain", hosts[0], check=False, timeout=40)
    return drain.returncode == 0, "fsck is clean; drain: " + drain.out


main(test, Deployment(hosts=33, config={"control": {"gc-grace": "1s"}}))
