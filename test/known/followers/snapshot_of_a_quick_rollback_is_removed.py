"""`prod` and `canary` share a cache. A rollback to a snapshot that only the canary's follower had kept does not make it
the other's again, so the canary's follower later removes what prod's --exec last loaded.

With --control prod's follower is restarted before the rollback, and so checks and records the snapshot anew."""

import os
import time

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import Follower, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id

    def push(config=b"small"):
        return c.commit(repo, {"model.h5": os.urandom(1 << 20), "config.json": config}).oid

    def move(*args):
        release(c, repo, *args, "--wait", check=True)

    def start():
        load = "grep -q small $GRANARY_PATH/config.json && printf %s $GRANARY_PATH >" + c.path("loaded")
        return Follower(c, repo, "--revision=prod", "--keep=1", "--exec=" + load, home="machine").child

    first, second, large = push(), push(), push(b"large")
    move("canary", first), move("prod", first)
    Follower(c, repo, "--revision=canary", "--keep=3", home="machine")
    prod = start()
    move("canary", second), move("prod", second)
    time.sleep(2)
    if CONTROL:
        prod.terminate(), prod.wait(30), start()
    move("prod", "--back")
    move("canary", large)
    if release(c, repo, "prod", large, "--wait").returncode == 0:
        raise RigError("the reload did not fail")
    move("canary", push())
    time.sleep(2)
    loaded = open(c.path("loaded")).read()
    is_there = os.path.exists(loaded + "/model.h5")
    return is_there, f"the snapshot that prod's --exec last loaded, {os.path.basename(loaded):.7}, is {'there' if is_there else 'gone'}"


main(test, Cluster(*LEAST))
