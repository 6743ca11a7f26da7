"""A host's shards rot after a backup, and `fsck --deep` finds that. By the time of the restore its disk hangs at each read of a shard.
Every file has 29 good shards, so the manual's plain `fsck` should not wait for it. With --control the disk still answers."""

import glob
import os
import re

from rig import CONTROL, Missed, finish, main, may_miss
from rig.backups import Operated
from rig.proxies import BREAK, LOSE

HOST, PATIENCE = "host-0", 30


def test(c):
    hung, stalled = [], []

    def fault(host, request, *_):
        if host == HOST and re.match(rb"PUT /v1/pieces/[0-7]", request) and c.is_dying:
            return BREAK  # so that the shard is not replaced
        if host in hung and re.match(rb"(GET|POST) /v1/pieces/[0-7]", request):
            stalled.append(request)
            return LOSE

    c.faults["host"], c.is_dying = fault, False
    c.setup()
    c.push("admin/m", "model.bin")
    c.holders("admin/m", "model.bin")
    c.granary("fsck", "--deep")  # so that no audit is due
    c.take_backup()
    c.is_dying = True
    for path in glob.glob(f"{c.dir(HOST)}/pieces-v1/*/0*"):
        with open(path, "r+b") as f:
            f.write(os.urandom(4096))
    if "at risk" not in (said := c.granary("fsck", "--deep", check=False).out):
        raise Missed("fsck did not find the damage: " + said[-300:])
    c.restore(before_start=lambda: CONTROL or hung.append(HOST))
    code, said = finish(c.spawn([c.binary, "fsck"]), PATIENCE)
    if code is None and not stalled:
        raise Missed("fsck was slow for another reason")
    return code is not None, f"fsck had not ended after {PATIENCE} s" if code is None else f"fsck exited {code}: {said}"


main(may_miss(test), Operated(hosts=30))
