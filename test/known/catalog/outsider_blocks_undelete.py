"""An admin can undo the deletion of a repository, unless that would pass the owner's quota.

The owner has 0.5 MB of a 1 MB quota in a repository, beside an outsider's open pull request of 0.8 MB. The repository is deleted by
mistake, and nothing else changes. With --control there is no pull request.
"""

import os

import rig


def test(c):
    c.granary("org", "add", "lab")
    c.granary("quota", "lab", "1MB")
    token = c.user("alice", "lab", "admin")
    owner, outsider = c.api(token), c.api(c.user("visitor"))
    owner.create_repo("lab/model")
    if not rig.CONTROL:
        outsider.upload_file(repo_id="lab/model", path_in_repo="tuned.bin", path_or_fileobj=os.urandom(800_000), create_pr=True)
    weights = os.urandom(500_000)
    owner.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=weights)
    owner.delete_repo("lab/model")
    done = c.granary("undelete", "lab/model", token=token, check=False)
    if c.get("lab/model", "main", "model.bin", token).body != weights:
        raise rig.Fault(f"lab has nothing else, and cannot get back the only repository that it had a moment ago: {done.stderr[:130]}")
    return "the repository is back"


rig.run(test)
