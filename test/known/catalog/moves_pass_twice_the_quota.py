"""A move past a quota gets 413, and an owner can hold up to twice its quota.

Four repositories, each with an outsider's open pull request of 0.9 MB, are moved to an owner whose quota is 1 MB.
With --control their owner has pushed the files instead.
"""

import json
import os

import rig

QUOTA = 1_000_000


def test(c):
    c.granary("org", "add", "lab")
    c.granary("quota", "lab", "1MB")
    owner, outsider = c.api(c.user("alice", "lab", "admin")), c.api(c.user("visitor"))
    answers = []
    for i in range(4):
        owner.create_repo(f"alice/m{i}")
        (owner if rig.CONTROL else outsider).upload_file(
            repo_id=f"alice/m{i}", path_in_repo="w.bin", path_or_fileobj=os.urandom(900_000), create_pr=not rig.CONTROL
        )
        answers.append(c.http("POST", "/api/repos/move", owner.token, {"fromRepo": f"alice/m{i}", "toRepo": f"lab/m{i}"}).status)
    held = json.loads(c.granary("space", "lab", "--json").stdout)["owners"][0]["logical_bytes"]
    if held > 2 * QUOTA:
        raise rig.Fault(f"the moves got {answers}, and lab holds {held / QUOTA:.1f} times its quota")
    return f"the moves got {answers}, and lab holds {held / QUOTA:.1f} times its quota"


rig.run(test)
