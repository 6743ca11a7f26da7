"""The next version comes as a patch, and does not fit into the user's quota, which the disk's free space does not show.
The pull must fail, and remove its unfinished files. It starts again without end instead.

With --control it has --no-peers, so it saves no patch."""

import errno
import glob
import os
import struct

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, until, weights
from rig.disks import FuseDisk, own_mounts
from rig.script import stats

SIZE, TOO_MANY = 16 << 20, 10
READLINK, SYMLINK, WRITE, CREATE = 5, 6, 16, 35
own_mounts()


class DiskWithQuota(FuseDisk):
    tries = 0

    def do(self, op, path, b):
        if op == READLINK:
            return os.readlink(path).encode()
        if op == SYMLINK:
            name, target = b.decode().split("\0")[:2]
            os.symlink(target, os.path.join(path, name))
            return self.entry(os.path.join(path, name))
        if op == CREATE and b[16:].startswith(b"patches"):
            self.tries += 1
        if op == WRITE and self.used() + struct.unpack_from("<I", b, 16)[0] > 1.5 * SIZE:
            raise OSError(errno.EDQUOT, "")
        return super().do(op, path, b)

    def used(self):
        paths = glob.glob(self.backing + "/**", recursive=True, include_hidden=True)
        return sum(st.st_blocks * 512 for st in stats(p for p in paths if not os.path.islink(p)))


def test(c):
    first, second = weights.versions(SIZE, 2)
    disk = DiskWithQuota(c.path("backing"), c.path("disk"))
    try:
        c.granary("push", "admin/m", c.folder("first", {"model.safetensors": first}), home="trainer")
        c.granary("pull", "admin/m", "--linger=0s", HF_HUB_CACHE=disk.backing)
        c.granary("push", "admin/m", c.folder("second", {"model.safetensors": second}), home="trainer")
        pull = c.spawn([c.binary, "pull", "admin/m", *["--no-peers"] * CONTROL], HF_HUB_CACHE=disk.at)
        until("the pull to end or go round", lambda: pull.poll() is not None or disk.tries >= TOO_MANY, 60)
        code, said = finish(pull, 0)
        pull.wait()
    finally:
        disk.unmount()
    if code is not None and "too full" not in said:
        raise Missed("the pull did not meet the quota: " + said)
    return code is not None, f"after {disk.tries} tries with saved patches, the pull has exit status {code}, and has said: {said[:120]!r}"


main(test, Cluster(*LEAST))
