"""Of two followers that share a cache, one removes the snapshot that the other's --exec last loaded.

Each reloads a model server of its own. gpu-2's reloads of the next two releases fail, so its server stays on the first.
With --control gpu-1 has a cache of its own."""

import os
import time

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import Follower, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id

    def push(config):
        return c.commit(repo, {"model.h5": os.urandom(1 << 20), "config.json": config}).oid

    release(c, repo, "prod", push(b"small"), check=True)
    flags = "--revision=prod", "--keep=2"
    Follower(c, repo, *flags, "--name=gpu-1", "--exec=true", HF_HUB_CACHE=c.path("own" if CONTROL else "shared"))
    load = "grep -q small $GRANARY_PATH/config.json && printf %s $GRANARY_PATH >" + c.path("loaded")
    Follower(c, repo, *flags, "--name=gpu-2", "--exec=" + load, HF_HUB_CACHE=c.path("shared"))
    release(c, repo, "prod", "--wait", check=True)
    for _ in range(2):
        if "gpu-2" not in release(c, repo, "prod", push(b"large"), "--wait").stderr:
            raise RigError("gpu-2's reload did not fail")
    time.sleep(3)
    loaded = open(c.path("loaded")).read()
    is_there = os.path.exists(loaded + "/model.h5")
    return is_there, f"the snapshot that gpu-2's --exec last loaded, {os.path.basename(loaded):.7}, is {'there' if is_there else 'gone'}"


main(test, Cluster(*LEAST))
