"""A repository is deleted and made again, and its follower takes the new one's release. The follower is then stopped with SIGTERM, and
started with an empty cache, as a new container is. The next `release --wait` fails for the process that was stopped.

With --control the repository is not made again."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id

    def version():
        return c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid

    def server():
        follower = Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-1", HF_HUB_CACHE=c.path("cache"))
        until("its report", lambda: looks(c, repo, "prod")["live"]["states"].get("finished"))
        return follower

    release(c, repo, "prod", version(), check=True)
    first = server()
    if not CONTROL:
        c.api().delete_repo(repo)
        c.api().create_repo(repo)
    release(c, repo, "prod", version(), "--wait", check=True)
    until("its report", lambda: looks(c, repo, "prod")["live"]["states"].get("finished"))
    first.child.terminate()
    until("its stop to be heard", lambda: looks(c, repo, "prod")["live"]["states"].get("gone"), 30)
    first.child.wait()
    os.rename(c.path("cache"), c.path("old cache"))
    second, last = server(), version()
    r = release(c, repo, "prod", last, "--wait", "--timeout=10s")
    until("the server to take the release", lambda: second.commit() == last, 30)
    return "earlier repository" not in r.out or r.returncode == 0, f"--wait exited {r.returncode}, and the only server has the release: {r.out[-300:]}"


main(may_miss(test), Cluster(*LEAST))
