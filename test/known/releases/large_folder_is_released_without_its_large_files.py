"""No commit of `upload_large_folder` may be released while files that it has announced are missing.

The client announces 100 files at a time, and commits the small ones before it sends the large ones. Here the first announcement
has only large files. With --control it has a small one too."""

import os

from rig import CONTROL, SMALL, Cluster, Missed, RigError, main
from rig.clients import large_folder


def version(word):
    large = {f"{i:03}.bin": word + os.urandom(2000) for i in range(99 if CONTROL else 100)}
    return large | {f"labels/{i:03}.txt": word for i in range(500)}


def test(c):
    api = c.api()
    api.create_repo("admin/m")
    c.commit("admin/m", version(b"old"))
    if large_folder(c, "admin/m", c.folder("out", version(b"new")), "1.32"):
        raise RigError("the upload failed")
    commits = [commit.commit_id for commit in api.list_repo_commits("admin/m")[:-2]]
    halves = [commit for commit in commits if c.get("admin/m", "000.bin", commit)[1].startswith(b"old")]
    if not halves:
        raise Missed("the large files came first")
    released = [commit for commit in halves if c.granary("release", "admin/m", "prod", commit, check=False).returncode == 0]
    return not released, f"{len(released)} of {len(halves)} commits with new labels and old large files could be released"


main(test, Cluster(*SMALL))
