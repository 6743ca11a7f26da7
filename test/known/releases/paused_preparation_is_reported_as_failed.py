"""`release --prepare --wait` exits 1, and calls a sound follower failed, if the tag is rolled back meanwhile.

The rollback leaves the preparation in force. The follower puts it aside for the switch and the reload, and then completes it.
With --control there is no rollback."""

import threading

from rig import CONTROL, SMALL, Cluster, finish, main, may_miss, until
from rig.proxies import client_proxy


def test(c):
    def push(n):
        return c.granary("push", "admin/m", c.folder("out", {"state.json": b"%d" % n}), home="trainer").stdout.split()[-1]

    def slow_link(_, path):
        if third in path and "/tree/" in path:
            fetching.set()
            go_on.wait(60)

    first, second, third = push(1), push(2), push(3)
    for commit in first, second:
        c.granary("release", "admin/m", "prod", commit)
    fetching, go_on = threading.Event(), threading.Event()
    command = [c.binary, "pull", "admin/m", "--revision", "prod", "--follow", "--json", "--name", "gpu-1", "--exec", "sleep 8"]
    follower = c.spawn(command, endpoint=client_proxy(c.endpoint, slow_link))
    until("the first reload", lambda: "1 of 1 finished" in c.granary("release", "admin/m", "prod").out)

    waiting = c.spawn([c.binary, "release", "admin/m", "prod", third, "--prepare", "--wait"])
    until("the preparation to begin", fetching.is_set)
    if not CONTROL:
        c.granary("release", "admin/m", "prod", "--back")
        until("the rollback", lambda: first in open(follower.log).read())
    go_on.set()
    code, said = finish(waiting)
    until("the preparation to end", lambda: f"{third} is prepared" in open(follower.log).read())
    return (
        code == 0 or code == 1 and "somebody else" in said,
        f"the follower has prepared the commit, and --prepare --wait exited {code}: {said[-400:]}",
    )


main(may_miss(test), Cluster(*SMALL))
