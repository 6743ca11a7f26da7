"""If the repository is renamed during a release, followers that have finished are shown as silent, and --wait fails.

With --control it is not renamed."""

import os

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    api, go = c.api(), c.folder("go", {"on": b""}) + "/on"
    repo = api.create_repo("admin/m").repo_id
    release(c, repo, "prod", c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid, check=True)
    names = [f"gpu-{i}" for i in range(8)]
    for name in names:
        Follower(
            c, repo, "--revision=prod", "--name=" + name, f"--exec=until test -e {go}; do sleep 0.3; done; printf %s $GRANARY_COMMIT >{c.path(name)}"
        )
    release(c, repo, "prod", "--wait", check=True)
    os.remove(go)
    new = c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid
    waiting = c.spawn([c.binary, "release", repo, "prod", new, "--wait"])
    try:
        until("all to be reloading", lambda: sum(s.get("reloading", False) for s in looks(c, repo, "prod")["live"]["stragglers"]) == len(names))
        if not CONTROL:
            api.move_repo(repo, "admin/chat")
    finally:
        open(go, "w").close()
    code, said = finish(waiting, 120)
    if code is None or any(open(c.path(name)).read() != new for name in names):
        raise Missed("not all have reloaded, or --wait has not ended: " + said)
    return code == 0, f"all 8 servers have reloaded, and --wait exited {code}: {said[-400:]}"


main(may_miss(test), Cluster(*LEAST))
