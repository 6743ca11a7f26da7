"""docs/cache.md: no promise rests on a kept copy. Reads of some sectors of one kept base hang, while the rest of that disk works, so the stager
stays `up`. Those reads keep their user's turns at the cores. Every step of that user's other run, whose base is sound, then takes a minute.
With --control those reads fail at once with EIO. Needs root and FUSE."""

import errno
import os
import struct

from rig import CONTROL, Deployment, Missed, main, may_miss, say
from rig.disks import own_mounts
from rig.nodes import states
from rig.stored import kept_base
from rig.trainers import Trainer

READ, BAD = 15, range(4 << 20, 20 << 20)


def test(c):
    c.setup()
    t = Trainer(c, "admin/m", 24 << 20)
    t.next()
    c.placed()
    keeper, path = kept_base(c, t)
    for i in range(30):
        other = Trainer(c, f"admin/other{i}", 8 << 20)
        other.next()
        c.placed()
        if kept_base(c, other)[0] == keeper:
            break
    else:
        raise Missed("no other base came to that stager")
    usual = other.next().took
    disk, do = c.disks[keeper], c.disks[keeper].do

    def with_bad_sectors(op, name, body):
        if op == READ and name.endswith("kept/" + os.path.basename(path)) and struct.unpack_from("<Q", body, 8)[0] in BAD:
            if not CONTROL:
                disk.ended.wait()
            raise OSError(errno.EIO, "")
        return do(op, name, body)

    disk.do = with_bad_sectors
    say(f"the step on the bad copy took {t.next().took:.1f} s")
    took = other.next().took
    return took <= usual + 20, f"the other run's step took {took:.1f} s, and {usual:.1f} s before; {keeper} is {states(c)[keeper]}"


own_mounts()
main(may_miss(test), Deployment(hosts=30, stagers=4, fuse=("stager",)))
