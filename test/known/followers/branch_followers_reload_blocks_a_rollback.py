"""A follower of a branch keeps the cache locked while it waits for its own --exec. A follower of `prod` in that cache
cannot roll back meanwhile, though it has the files, and `release --back --wait` fails. With --control the branch gets no commit."""

import os
import time

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import Follower, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id

    def push():
        return c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid

    release(c, repo, "prod", push(), check=True)
    Follower(c, repo, "--revision=prod", "--name=server", home="machine")
    release(c, repo, "prod", push(), "--wait", check=True)
    evaluator = Follower(c, repo, "--name=evaluator", "--exec=sleep 100", home="machine")
    if not CONTROL:
        push()
    time.sleep(4)
    began = time.time()
    r = release(c, repo, "prod", "--back", "--wait", "--timeout=45s")
    evaluator.child.terminate()
    evaluator.child.wait(30)
    return r.returncode == 0, f"the rollback to a cached revision exited {r.returncode} after {time.time() - began:.0f} s: {r.out[-230:]}"


main(test, Cluster(*LEAST))
