"""A follower's standard output goes to a file, whose disk fills. Its cache is on another disk. At the next release it must reload its
server and go on. It switches the files and exits instead. With --control that disk keeps its room."""

import contextlib
import os

from rig import CONTROL, LEAST, Cluster, main, until
from rig.disks import own_mounts, tmpfs
from rig.followers import release
from rig.script import read

own_mounts()


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    serving = c.folder("server", {"serving": b""}) + "/serving"
    with tmpfs(c, "logs", 1) as logs:
        pull = [c.binary, "pull", repo, "--revision=prod", "--follow", f"--exec=printf %s $GRANARY_COMMIT >{serving}"]
        follower = c.spawn(["sh", "-c", f'exec "$@" >>{logs}/log', "sh", *pull])
        until("the first reload", lambda: read(serving).decode() == first)
        with open(logs + "/log", "ab", buffering=0) as log, contextlib.suppress(OSError):
            while not CONTROL:
                log.write(bytes(4096))
        release(c, repo, "prod", second, check=True)
        until("the reload or the exit", lambda: read(serving).decode() == second or follower.poll() is not None)
    return follower.poll() is None, f"the follower has exit status {follower.poll()}, and last said: {read(follower.log).decode().splitlines()[-1]}"


main(test, Cluster(*LEAST))
