"""The stagers' disks have no inodes left, and kept copies, which are only a cache, hold some. An upload must succeed.

With --control the operator deletes those copies. It needs root."""

import glob
import os
import subprocess

from rig import CONTROL, Deployment, Missed, main, may_miss
from rig.disks import own_mounts


class OnSmallDisks(Deployment):
    def define(self, role, name):
        super().define(role, name)
        if role == "stager":
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,nr_inodes=2000", "none", self.dir(name)], check=True)

    def end_nodes(self):
        super().end_nodes()
        for name in self.names("stager"):
            subprocess.run(["umount", "-l", self.dir(name)], check=False)


def test(c):
    c.setup()
    repo, disks = c.api().create_repo("admin/m").repo_id, [c.dir(name) for name in c.names("stager")]

    def kept(disk):
        return glob.glob(disk + "/kept/*")

    for i in range(100):
        c.commit(repo, {f"{i}.h5": os.urandom(100_000)})
        if all(len(kept(disk)) >= 6 for disk in disks):
            break
    else:
        raise Missed("the stagers keep too few copies")
    c.placed()
    for disk in disks:
        os.mkdir(disk + "/other")
        for i in range(2000):
            try:
                open(f"{disk}/other/{i}", "w").close()
            except OSError:
                break
        for path in kept(disk) if CONTROL else []:
            os.remove(path)
    r = c.push(repo, "new.h5", check=CONTROL, timeout=120 if CONTROL else 10)
    return r.returncode == 0, f"the upload ended with {r.returncode}, and the stagers keep {[len(kept(disk)) for disk in disks]} copies"


own_mounts()
main(may_miss(test), OnSmallDisks(hosts=30))
