"""A public model's servers have no role in it. Once its owner has tried `--follow` and stopped that, every `release --wait` fails
for a day, although all servers take the release. With --control the owner has never followed."""

import os

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m", private=False).repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    Follower(c, repo, "--revision=prod", "--no-peers", "--name=gpu-1", token=c.user("fleet"))
    until("the server to report", lambda: looks(c, repo, "prod")["live"]["followers"])
    if not CONTROL:
        laptop = Follower(c, repo, "--revision=prod", "--no-peers", "--name=laptop").child
        laptop.terminate()
        laptop.wait(60)
    r = release(c, repo, "prod", second, "--wait")
    return r.returncode == 0, f"--wait exited {r.returncode}: {r.out[-400:]}"


main(may_miss(test), Cluster(*LEAST))
