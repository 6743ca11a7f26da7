"""A release fails to load, and another program fills the disk. The follower must still return to the release before, which it has in
its cache. With --control the disk keeps 64 KiB free."""

import contextlib
import os

from rig import CONTROL, LEAST, Cluster, Missed, main, until
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release

own_mounts()


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "broken": broken}).oid for broken in (b"", b"yes"))
    release(c, repo, "prod", good, check=True)
    with tmpfs(c, "disk", 8) as disk:
        follower = Follower(c, repo, "--revision=prod", "--keep=3", "--exec=test ! -s $GRANARY_PATH/broken", HF_HUB_CACHE=disk)
        release(c, repo, "prod", "--wait", check=True)
        release(c, repo, "prod", bad, "--wait")
        until("the bad release", lambda: follower.commit() == bad)
        with open(disk + "/crash.log", "wb", buffering=0) as log:
            with contextlib.suppress(OSError):
                while True:
                    log.write(bytes(4096))
            if CONTROL:
                log.truncate(log.tell() - (64 << 10))
        back = release(c, repo, "prod", "--back", "--wait")
    if back.returncode and "too full" not in back.out:
        raise Missed("the rollback failed for another reason: " + back.out)
    return back.returncode == 0, f"release --back --wait exited {back.returncode}: {back.out[:330]}"


main(test, Cluster(*LEAST))
