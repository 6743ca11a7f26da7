"""A commit id means one tree for good, or is not found.

A writer tags their own files as the import of another hub's commit, which this hub has never seen. With --control the id is
that of a commit on this hub, which is refused.
"""

import os

import rig


def test(c):
    c.granary("org", "add", "lab")
    admin, writer = c.api(c.admin), c.api(c.user("bob", "lab", "write"))
    admin.create_repo("admin/source")
    known = admin.upload_file(repo_id="admin/source", path_in_repo="model.bin", path_or_fileobj=os.urandom(100_000)).oid
    commit = known if rig.CONTROL else "607a30d783dfa663caf39e06633721c8d4cfcd7e"
    writer.create_repo("lab/model")
    other = os.urandom(100_000)
    writer.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=other)
    c.http("POST", "/api/models/lab/model/tag/main", writer.token, {"tag": "imported/" + commit})
    if c.get("lab/model", commit, "model.bin", c.admin).body == other:
        raise rig.Fault(f"the id {commit} gives files that a writer chose, and that its commit never had")
    return "the id gives no files but its own"


rig.run(test)
