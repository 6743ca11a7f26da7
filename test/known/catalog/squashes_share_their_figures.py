"""A squash reports what it has freed.

Two branches of one repository are squashed at once. With --control one squash ends before the other begins.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import rig

FILES = {"a": 3000, "b": 1000}


def test(c):
    from huggingface_hub import CommitOperationAdd

    api, repo = c.api(c.admin), "admin/data"
    api.create_repo(repo)
    for branch, n in FILES.items():
        api.create_branch(repo, branch=branch)
        api.create_commit(repo, [CommitOperationAdd(f"old/{i}.bin", os.urandom(300)) for i in range(n)], commit_message="data", revision=branch)
        api.delete_folder("old", repo, revision=branch)

    def squash(branch):
        return c.http("POST", f"/api/models/{repo}/super-squash/{branch}", c.admin, {}).must().json()["freedFiles"]

    with ThreadPoolExecutor(1 if rig.CONTROL else 2) as pool:
        said = dict(zip(FILES, pool.map(squash, FILES)))
    if said != FILES:
        raise rig.Fault(f"the squashes freed {FILES} files, and reported {said}")
    return "each squash reported its own files"


rig.run(test)
