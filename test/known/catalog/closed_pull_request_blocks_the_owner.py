"""An outsider's pull request never blocks the owner's pushes.

In one repository a closed pull request to the card keeps the history that the owner squashes. In another, the closing of a large one is undone.
With --control the first is never opened, and the second never closed.
"""

import os

import rig


def test(c):
    from huggingface_hub.errors import HfHubHTTPError

    outsider, faults = c.api(c.user("guest")), []

    def owner_with_quota(name):
        api = c.api(c.user(name))
        c.granary("quota", name, "1MB")
        return api, api.create_repo("model").repo_id

    def push(api, repo, size, **where):
        api.upload_file(path_or_fileobj=b"\0" + os.urandom(size), path_in_repo="model.bin", repo_id=repo, **where)

    def must_fit(api, repo, size, when):
        try:
            push(api, repo, size)
        except HfHubHTTPError as e:
            if e.response.status_code != 413:
                raise
            faults.append(when)

    owner, repo = owner_with_quota("ann")
    push(owner, repo, 450_000)
    push(owner, repo, 450_000)
    if not rig.CONTROL:
        outsider.upload_file(path_or_fileobj=b"A typo less.\n", path_in_repo="README.md", repo_id=repo, create_pr=True)
        owner.change_discussion_status(repo, 1, "closed")
    owner.super_squash_history(repo)
    must_fit(owner, repo, 450_000, "after a squash beside a closed pull request")

    owner, repo = owner_with_quota("bob")
    push(outsider, repo, 600_000, create_pr=True)
    if not rig.CONTROL:
        owner.change_discussion_status(repo, 1, "closed")
        c.granary("undo", c.op("undo/list", {"type": "model", "repo": repo}).must().json()["changes"][0]["id"])
        owner.change_discussion_status(repo, 1, "open")
    must_fit(owner, repo, 600_000, "after a pull request was reopened")

    if faults:
        raise rig.Fault("the owner's push got a 413 " + ", and ".join(faults))
    return "the owner's pushes fitted"


rig.run(test)
