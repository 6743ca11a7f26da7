"""An outsider's pull request never blocks the owner's pushes.

A file is purged from one, it is closed, and both are undone, oldest first. With --control the newest is undone first.
"""

import hashlib
import json
import os
import time

from rig import CONTROL, Cluster, RigError, main


def test(c):
    owner, outsider, repo = c.api(), c.api(c.user("guest")), "admin/model"
    from huggingface_hub.errors import HfHubHTTPError

    def push(api, size, **where):
        content = b"\0" + os.urandom(size)
        api.upload_file(path_or_fileobj=content, path_in_repo="w.bin", repo_id=repo, **where)
        return hashlib.sha256(content).hexdigest()

    def newest_change():
        return max(int(change["id"]) for change in json.loads(c.http("/api/granary/undo/list", {"type": "model", "repo": repo})[1])["changes"])

    owner.create_repo(repo)
    c.granary("quota", "admin", "1MB")
    large = push(outsider, 800_000, create_pr=True)
    push(outsider, 10_000, revision="refs/pr/1")
    if not 200 <= c.http(f"/api/models/{repo}/lfs-files/batch", {"deletions": {"sha": [large]}})[0] < 300:
        raise RigError("the purge failed")
    changes = [newest_change()]
    owner.change_discussion_status(repo, 1, "closed")
    changes.append(newest_change())
    for change in reversed(changes) if CONTROL else changes:
        c.granary("undo", change)
        time.sleep(1)
    owner.change_discussion_status(repo, 1, "open")
    owner.super_squash_history(repo)
    try:
        push(owner, 600_000)
    except HfHubHTTPError as e:
        if e.response.status_code != 413:
            raise
        return False, "with a quota of 1 MB and nothing of their own, the owner could not push 600 kB"
    return True, "the owner's push fitted"


main(test, Cluster("--stagers=3"))
