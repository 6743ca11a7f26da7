"""After a backup, 21 shards of a file rot, and `fsck --deep` names it as lost. The backup is restored by the manual's steps, whose `fsck`
must not pass while `status` says Safe. With --control the shards are deleted."""

import glob
import os

from rig import CONTROL, Missed, main, may_miss
from rig.backups import Operated


def test(c):
    c.setup()
    c.push("admin/m", "model.bin")
    hosts = c.holders("admin/m", "model.bin")
    name = format(c.bundles("admin/m", "model.bin")[0]["generation"], "016x")
    c.granary("fsck", "--deep")  # so that no audit is due
    c.take_backup()
    c.drop_caches()
    for host in hosts[:21]:
        for path in glob.glob(f"{c.dir(host)}/pieces-v1/*/{name}-*"):
            if CONTROL:
                os.remove(path)
            else:
                with open(path, "r+b") as f:
                    f.write(os.urandom(os.path.getsize(path)))
    if "LOST" not in (said := c.granary("fsck", "--deep", check=False).out):
        raise Missed("fsck did not find the loss: " + said[-300:])
    c.restore()
    fsck, status = c.granary("fsck", check=False), c.granary("status").out.splitlines()[0]
    return fsck.returncode != 0 or not status.startswith("Safe"), f"after the restore, fsck exits {fsck.returncode}, and status says: {status}"


main(may_miss(test), Operated(hosts=30))
