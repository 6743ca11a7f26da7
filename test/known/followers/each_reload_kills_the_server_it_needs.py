"""A reload script starts the model's server unless that runs, and then asks it to load. The first run fails, as the server is not
up yet. Each later release then kills the healthy server, and fails likewise. With --control the first run waits for the server."""

import contextlib
import os
import signal

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, release
from rig.script import read


def test(c):
    repo, pid, up = c.api().create_repo("admin/m").repo_id, c.path("server.pid"), c.path("up")
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    patience = f"until [ -e {up} ]; do sleep 0.2; done;" if CONTROL else ""
    start = f"rm -f {up}; (sleep 3; touch {up}; exec sleep 200) & echo $! >{pid}; {patience}"
    release(c, repo, "prod", first, check=True)
    try:
        Follower(c, repo, "--revision=prod", "--no-peers", "--exec", f"if ! kill -0 $(cat {pid}); then {start} fi; [ -e {up} ]")
        until("the server", lambda: os.path.exists(up))
        release(c, repo, "prod", "--wait")
        server = read(pid)
        r = release(c, repo, "prod", second, "--wait")
        return r.returncode == 0, f"the server was {'kept' if read(pid) == server else 'killed'}, and --wait exited {r.returncode}: {r.out[-200:]}"
    finally:
        with contextlib.suppress(OSError):
            os.kill(int(read(pid)), signal.SIGKILL)


main(may_miss(test), Cluster(*LEAST))
