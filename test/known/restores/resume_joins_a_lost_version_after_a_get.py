"""docs/hub-api.md: after a restore, a download is resumed by branch only if it has begun since.

A program has half of a version that the restore loses. As many download scripts do, it asks for the size with a GET that it does not
read, and then for the rest. The hub takes that GET for the download's start. With --control it asks with a HEAD."""

import os

from rig import CONTROL, RigError, main, may_miss, until
from rig.backups import Operated

REPO, HALF = "admin/m", 1 << 19


@may_miss
def test(c):
    c.setup()
    kept, lost = os.urandom(2 * HALF), os.urandom(2 * HALF)
    c.push(REPO, "model.bin", kept)
    c.placed()
    backup = c.take_backup()
    c.push(REPO, "model.bin", lost)
    begun = c.get(REPO, "model.bin")[1][:HALF]
    c.restore(backup)
    until("the size", lambda: c.get(REPO, "model.bin", method="HEAD" if CONTROL else "GET")[0] == 200)
    status, rest = c.get(REPO, "model.bin", headers={"Range": f"bytes={HALF}-"})
    if status not in (206, 412):
        raise RigError(f"the resumed download got {status}")
    joined = status == 206 and begun + rest not in (kept, lost)
    return not joined, f"the resumed download got {status}" + (", and has half of each version" if joined else "")


main(test, Operated(hosts=30))
