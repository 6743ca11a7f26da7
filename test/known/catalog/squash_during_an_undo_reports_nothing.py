"""A squash reports what it has freed.

A branch is squashed while the deletion of another is being undone. With --control the undo ends first.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import rig

FILES = {"small": 10, "large": 6000}


def test(c):
    from huggingface_hub import CommitOperationAdd

    api, repo = c.api(c.admin), "admin/data"
    api.create_repo(repo)
    for branch, n in FILES.items():
        api.create_branch(repo, branch=branch)
        api.create_commit(repo, [CommitOperationAdd(f"old/{i}.bin", os.urandom(100)) for i in range(n)], commit_message="data", revision=branch)
        api.delete_folder("old", repo, revision=branch)

    def squash(branch):
        return c.http("POST", f"/api/models/{repo}/super-squash/{branch}", c.admin, {}).must().json()["freedFiles"]

    squash("large")
    change = re.search(r"(?m)^\s*(\d+)\s", c.granary("undo", "list").stdout)[1]
    with ThreadPoolExecutor(1) as pool:
        undo = pool.submit(c.granary, "undo", change)
        while not undo.done() and (rig.CONTROL or len(c.http("GET", f"/api/models/{repo}/lfs-files", c.admin).must().json()) <= FILES["small"]):
            time.sleep(0.01)
        said = squash("small")
        undo.result()
    if said != FILES["small"]:
        raise rig.Fault(f"the squash let go of {FILES['small']} files, and reported {said}")
    return "the squash reported its files"


rig.run(test)
