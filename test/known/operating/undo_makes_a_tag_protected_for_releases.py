"""`granary undo` makes a tag that is protected for releases, at a commit that `granary release` refuses.

The tags `prod*` are protected with --releases, so only the repository's admins may make one, and only by a release. A writer tags a
commit that has one of two shards as `try`, and deletes that tag. An operator who has no role in the organisation, and whose release
is refused, undoes the deletion with `--as prod`.

Right: the undo is refused. With --control it is `--as other`, which is not protected.
"""

import json
import os

from rig import CONTROL, SMALL, Cluster, RigError, main


def test(c):
    c.granary("org", "add", "lab")
    owner, writer = c.user("olga", "lab", "admin"), c.user("will", "lab")
    c.python("api.create_repo('lab/m')", token=owner)
    c.granary("protect", "add", "lab/m", "--tag", "prod*", "--releases", token=owner)
    c.push("lab/m", "model-00001-of-00002.safetensors", os.urandom(300_000), token=writer)
    c.python("api.create_tag('lab/m', tag='try'); api.delete_tag('lab/m', tag='try')", token=writer)
    c.granary("user", "add", "--operator", "otto")
    operator = c.granary("token", "create", "otto").stdout.strip()
    refusals = [c.granary("release", "lab/m", "prod", "main", token=token, check=False) for token in (operator, owner)]
    if any(r.returncode == 0 for r in refusals):
        raise RigError("a release was accepted")

    change = json.loads(c.granary("undo", "list", "lab/m", "--json", token=operator).stdout)[-1]["id"]
    undo = c.granary("undo", change, "--as", "other" if CONTROL else "prod", token=operator, check=False)
    status, body = c.http("/api/models/lab/m/refs", token=owner)
    if status != 200:
        raise RigError(f"the refs got {status}")
    tags = [tag["name"] for tag in json.loads(body)["tags"]]
    return "prod" not in tags, f"releases gave {[r.out for r in refusals]}; the undo gave {undo.out!r}; the tags are {tags}"


main(test, Cluster(*SMALL))
