"""docs/releases.md: a follower can switch to a snapshot that it has although another program has filled the disk. That program is still
running, and tries to log 256 KiB ten times a second. The hub is 100 ms away. With --control the program has ended."""

import contextlib
import os
import threading
import time

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release
from rig.proxies import client_proxy

own_mounts()


def test(c):
    repo, over = c.api().create_repo("admin/m").repo_id, threading.Event()
    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", good, check=True)
    with tmpfs(c, "disk", 8) as disk, open(disk + "/crash.log", "wb", buffering=0) as log:

        def write(size):
            with contextlib.suppress(OSError):
                log.write(bytes(size))

        def keep_writing():
            while not CONTROL and not over.wait(0.1):
                write(256 << 10)

        far = client_proxy(c.endpoint, lambda *_: time.sleep(0.1))
        follower = Follower(c, repo, "--revision=prod", "--keep=3", "--no-peers", endpoint=far, HF_HUB_CACHE=disk)
        release(c, repo, "prod", "--wait", check=True)
        release(c, repo, "prod", bad, "--wait", check=True)
        until("the second release", lambda: follower.commit() == bad)
        write(8 << 20)
        writer = threading.Thread(target=keep_writing)
        writer.start()
        try:
            back = release(c, repo, "prod", "--back", "--wait")
        finally:
            over.set()
            writer.join()
    if back.returncode and "too full" not in back.out and "no space" not in back.out:
        raise Missed("the rollback failed for another reason: " + back.out)
    return back.returncode == 0, f"release --back --wait exited {back.returncode}: {back.out[:330]}"


main(may_miss(test), Cluster(*LEAST))
