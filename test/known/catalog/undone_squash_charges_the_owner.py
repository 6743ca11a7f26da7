"""An outsider's pull request never blocks the owner's pushes.

One is squashed and closed, and the squash is undone first. With --control the closing is undone first.
"""

import json
import os
import time

from rig import CONTROL, Cluster, main


def test(c):
    owner, outsider, repo = c.api(), c.api(c.user("guest")), "admin/model"
    from huggingface_hub.errors import HfHubHTTPError

    def push(api, size, **where):
        api.upload_file(path_or_fileobj=b"\0" + os.urandom(size), path_in_repo="w.bin", repo_id=repo, **where)

    def fits():
        try:
            push(owner, 600_000)
        except HfHubHTTPError as e:
            if e.response.status_code != 413:
                raise
            return False
        return True

    def newest_change():
        return max(int(change["id"]) for change in json.loads(c.http("/api/granary/undo/list", {"type": "model", "repo": repo})[1])["changes"])

    owner.create_repo(repo)
    c.granary("quota", "admin", "1MB")
    push(outsider, 800_000, create_pr=True)
    push(outsider, 10_000, revision="refs/pr/1")
    owner.super_squash_history(repo, branch="refs/pr/1")
    squash = newest_change()
    owner.change_discussion_status(repo, 1, "closed")
    for change in [newest_change(), squash] if CONTROL else [squash]:
        c.granary("undo", change)
        time.sleep(1)
    owner.change_discussion_status(repo, 1, "open")
    if not fits():
        owner.change_discussion_status(repo, 1, "closed")
        time.sleep(1)
        return False, f"with a quota of 1 MB and nothing of their own, the owner could not push 600 kB. After closing again it fits: {fits()}"
    return True, "the owner's push fitted"


main(test, Cluster("--stagers=3"))
