"""Two followers fill one --local-dir, each with a filter of its own. Each must fetch a prepared release once. They delete each other's
drafts and fetch it again without end. With --control each has its own folder."""

import os

from rig import CONTROL, LEAST, Cluster, main, wait
from rig.followers import Follower, release

PARTS = "text", "vision"


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {f"{part}/model.h5": os.urandom(1 << 20) for part in PARTS}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    followers = [Follower(c, repo, "--revision=prod", f"--include={part}/*", "--local-dir", c.path(part if CONTROL else "both")) for part in PARTS]
    release(c, repo, "prod", second, "--prepare", "--wait", check=True)

    def counts():
        return [f.said().count("is prepared") for f in followers]

    return not wait(lambda: max(counts()) > 3, 15), f"the followers have prepared the release {counts()} times"


main(test, Cluster(*LEAST))
