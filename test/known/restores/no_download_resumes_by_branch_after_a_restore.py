"""After a restore, `curl -C -` cannot resume by branch, even a download that began since. With --control it resumes by commit id."""

import os

from rig import CONTROL, RigError, main, may_miss, until
from rig.backups import Operated

REPO, HALF = "admin/m", 1 << 19


@may_miss
def test(c):
    c.setup()
    data = os.urandom(2 * HALF)
    c.push(REPO, "model.bin", data)
    revision = c.api().model_info(REPO).sha if CONTROL else "main"
    c.placed()
    c.restore(c.take_backup())
    until("the download's start", lambda: c.get(REPO, "model.bin", revision)[0] == 200)
    status, rest = c.get(REPO, "model.bin", revision, headers={"Range": f"bytes={HALF}-"})
    if status not in (206, 412):
        raise RigError(f"the resumed download got {status}")
    return rest == data[HALF:], f"the resumed download got {status}"


main(test, Operated(hosts=30))
