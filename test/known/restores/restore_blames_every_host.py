"""Cleanup deletes a purged file's bundle after a backup was taken, and that backup is restored. `status` then lists every host for bad pieces.

The restored catalog still has the retired bundle, and counts its shards against the hosts, which deleted them as they were told.

Right: no host is blamed. --control has no cleanup between the backup and the restore.
"""

import time

from rig import CONTROL, Missed, main, may_miss
from rig.backups import Operated
from rig.stored import gc, purge

GRACE = 15


@may_miss
def test(c):
    c.setup()
    c.push("admin/m", "old.bin")
    c.placed()
    purge(c, "admin/m", lambda _: True)
    gc(c)
    gc(c)
    time.sleep(GRACE)
    backup = c.take_backup()
    if not CONTROL and not gc(c)["deleted_bundles"]:
        raise Missed("cleanup deleted no bundle")
    c.restore(backup)
    c.granary("fsck")
    blamed = [n["name"] for n in c.status()["nodes"] if n.get("bad_pieces")]
    return not blamed, f"status has bad pieces for {len(blamed)} of 30 sound hosts"


main(test, Operated(hosts=30, config={"control": {"gc-grace": f"{GRACE}s"}}))
