"""A reload script starts the model's server as another user, as `sudo -u` does, and fails its health check on a bad release.
The rollback's reload, which would replace that server, never begins. With --control the server runs as the follower's user.

It needs root, from which the follower gives up the right to signal other users' processes."""

import contextlib
import os
import signal

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import release
from rig.script import read


def test(c):
    repo, pid = c.api().create_repo("admin/m").repo_id, c.path("server.pid")
    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "config.json": config}).oid for config in (b"good", b"bad"))
    sudo = "" if CONTROL else "setpriv --reuid=65534"
    script = f"[ -e {pid} ] && {sudo} sh -c \"kill $(cat {pid})\"; {sudo} sleep 200 & echo $! >{pid}; sleep 1; grep -q good $GRANARY_PATH/config.json"
    release(c, repo, "prod", good, check=True)
    try:
        pull = [c.binary, "pull", repo, "--revision=prod", "--follow", "--no-peers", "--exec", script, "--exec-timeout=15s"]
        follower = c.spawn(["setpriv", "--bounding-set=-kill", *pull])
        until("the follower", lambda: "1 of 1 finished" in release(c, repo, "prod").out)
        release(c, repo, "prod", bad, "--wait")
        r = release(c, repo, "prod", "--back", "--wait")
        follower.terminate()
    finally:
        with contextlib.suppress(OSError):
            os.kill(int(read(pid)), signal.SIGKILL)
    return r.returncode == 0, f"the rollback exited {r.returncode}: {r.out[-330:]}"


main(may_miss(test), Cluster(*LEAST))
