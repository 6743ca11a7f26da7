"""docs/repair-and-cleanup.md: each host keeps the names of its shards that were found bad. After a backup, 21 shards of a file rot on
disks that have turned read-only, and `fsck --deep` names it as lost. The disks are mounted for writing again, the hosts restart, and the
backup is restored. The manual's `fsck` must not pass. With --control the disks stay writable."""

import glob
import os
import subprocess

from rig import CONTROL, Missed, main, may_miss
from rig.backups import Operated
from rig.disks import own_mounts

own_mounts()


def remount(c, hosts, mode):
    for host in hosts:
        subprocess.run(["mount", "-o", "remount,bind," + mode, c.dir(host)], check=True)


def test(c):
    c.setup()
    c.push("admin/m", "model.bin")
    hosts = c.holders("admin/m", "model.bin")[:21]
    name = format(c.bundles("admin/m", "model.bin")[0]["generation"], "016x")
    c.granary("fsck", "--deep")  # so that no audit is due
    c.take_backup()
    c.drop_caches()
    for host in hosts:
        for path in glob.glob(f"{c.dir(host)}/pieces-v1/*/{name}-*"):
            with open(path, "r+b") as f:
                f.write(os.urandom(4096))  # a spot check reads only the last block
        subprocess.run(["mount", "--bind", c.dir(host), c.dir(host)], check=True)
    try:
        remount(c, hosts, "rw" if CONTROL else "ro")
        if "LOST" not in (said := c.granary("fsck", "--deep", check=False).out):
            raise Missed("fsck did not find the loss: " + said[-300:])

        def restart():
            c.kill(*hosts)
            remount(c, hosts, "rw")
            c.start(*hosts)
            c.ready(*hosts)

        c.restore(before_start=restart)
        fsck, status = c.granary("fsck", check=False), c.granary("status").out.splitlines()[0]
    finally:
        subprocess.run(["umount", "-l", *map(c.dir, hosts)], check=False)
    return fsck.returncode != 0, f"after the restore, fsck exits {fsck.returncode}, and status says: {status}"


main(may_miss(test), Operated(hosts=30))
