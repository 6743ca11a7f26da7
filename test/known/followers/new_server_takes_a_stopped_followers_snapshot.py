"""docs/releases.md: the snapshot that a server has loaded stays while its follower is stopped, unless a pull finds no other room.

Server a has loaded a release and holds its file open, and its follower is stopped. Server b, with another --name, then starts on the same
cache. It takes over a's record, and removes a's snapshot at the next release. With --control b starts before a's follower stops."""

import os
import time

from rig import CONTROL, LEAST, Cluster, finish, main, may_miss, until
from rig.followers import Follower, release, snapshot

REPO = "admin/m"


def start(c, name):
    loaded = c.path(name + ".loaded")
    follower = Follower(c, REPO, "--revision=prod", "--no-peers", "--keep=1", "--name", name, "--exec", f"echo $GRANARY_COMMIT >>{loaded}", home="server")
    return follower, lambda commit: until("the reload", lambda: os.path.exists(loaded) and commit in open(loaded).read())


def publish(c, n):
    commit = c.commit(REPO, {"config.json": b'{"step": %d}' % n}).oid
    release(c, REPO, "prod", commit, check=True)
    return commit


@may_miss
def test(c):
    c.api().create_repo(REPO)
    first = publish(c, 1)
    a, a_loads = start(c, "a")
    a_loads(first)
    if CONTROL:
        _, b_loads = start(c, "b")
    with open(snapshot(c, REPO) + "/config.json") as in_use:
        a.child.terminate()
        finish(a.child)
        if not CONTROL:
            _, b_loads = start(c, "b")
        for n in (2, 3):
            b_loads(publish(c, n))
        time.sleep(2)
        stays = os.path.exists(in_use.name)
    return stays, f"the snapshot that server a has loaded {'stays' if stays else 'is gone'}"


main(test, Cluster(*LEAST, "--hosts=0"))
