"""`retain --within TIME` keeps whatever a branch or tag has had in that time.

A branch is made from an old checkpoint, gets a commit of its own, and is deleted. A cleanup pass follows at once.
With --control the branch gets no commit.
"""

import os
import time

import rig

WITHIN = 20


def test(c):
    api, repo = c.api(c.admin), "admin/run"
    api.create_repo(repo)
    weights = os.urandom(1_000_000)
    old = api.upload_file(repo_id=repo, path_in_repo="model.bin", path_or_fileobj=weights).oid
    api.upload_file(repo_id=repo, path_in_repo="model.bin", path_or_fileobj=os.urandom(1_000_000))
    api.create_branch(repo, branch="eval", revision=old)
    if not rig.CONTROL:
        api.upload_file(repo_id=repo, revision="eval", path_in_repo="results.json", path_or_fileobj=b"{}")
    c.granary("retain", repo, "--within", f"{WITHIN}s")
    time.sleep(WITHIN + 3)
    c.granary("gc")
    assert c.get(repo, "eval", "model.bin", c.admin).body == weights

    left = time.time()
    api.delete_branch(repo, branch="eval")
    time.sleep(1)
    c.granary("gc")
    got, age = c.get(repo, old, "model.bin", c.admin), time.time() - left
    assert age < WITHIN - 2, "the machine was too slow"
    if got.body != weights:
        raise rig.Fault(f"the head of a branch had model.bin {age:.0f} s ago, the rule keeps {WITHIN} s, and its commit on main answers {got}")
    return f"the file that a branch had {age:.0f} s ago is still there"


rig.run(test)
