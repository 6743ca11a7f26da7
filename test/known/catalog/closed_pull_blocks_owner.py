"""An outsider's pull requests must never block the owner's pushes.

Somebody who cannot write opens the same pull request twice, and closes the first copy. The owner, who has stored nothing,
then pushes. With --control the second copy is closed instead.
"""

import os
import time

import rig

MB = 1_000_000


def test(c):
    c.granary("org", "add", "lab")
    c.granary("quota", "lab", "10MB")
    owner, outsider = c.api(c.user("alice", "lab", "admin")), c.api(c.user("visitor"))
    owner.create_repo("lab/model")
    weights = os.urandom(8 * MB)
    pulls = [outsider.upload_file(repo_id="lab/model", path_in_repo="tuned.bin", path_or_fileobj=weights, create_pr=True).pr_num for _ in range(2)]
    outsider.change_discussion_status("lab/model", pulls[1 if rig.CONTROL else 0], "closed")
    time.sleep(2)
    try:
        owner.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=os.urandom(3 * MB))
    except Exception as e:
        if getattr(getattr(e, "response", None), "status_code", 0) != 413:
            raise
        raise rig.Fault(
            f"lab has no file of its own, and only an outsider's open pull request, but its first push of 3 MB got 413: {e.server_message}"
        )
    return "the owner could push beside the outsider's open pull request"


rig.run(test)
