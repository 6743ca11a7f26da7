"""A resumed download of a mirrored file must get the rest of its version, or a 412.

A download of the branch fp16 is cut off. The mirror is deleted, as an operator does to free its quota, and the upstream gets new
weights. The download is then resumed, as by `curl -C -`. With --control the mirror is not deleted."""

import json

from rig import CONTROL, SMALL, Cluster, RigError, main, until


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.api().create_branch("lab/m", branch="fp16")
    upstream.commit("lab/m", {"model.bin": b"old old"}, revision="fp16")
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint, "--mirror-refresh=1s") as c:
        until("the first import", lambda: c.get("lab/m", "model.bin", "fp16") == (200, b"old old"))
        start = c.get("lab/m", "model.bin", "fp16")[1][:4]
        if not CONTROL:
            owner, name = json.loads(c.http("/api/models?author=mirror")[1])[0]["id"].split("/")
            token = c.granary("token", "create", owner).stdout.strip()
            if c.http("/api/repos/delete", {"organization": owner, "name": name}, "DELETE", token)[0] != 200:
                raise RigError("the mirror could not be deleted")
        upstream.commit("lab/m", {"model.bin": b"new new"}, revision="fp16")
        colleague = c.user("colleague")
        until("the new weights", lambda: c.get("lab/m", "model.bin", "fp16", token=colleague) == (200, b"new new"))
        status, rest = c.get("lab/m", "model.bin", "fp16", headers={"Range": "bytes=4-"})
    if status not in (206, 412):
        raise RigError(f"the resumed download got {status}")
    return status == 412 or rest == b"old", f"the resumed download got {status}" + (f", and the file is {start + rest}" if status == 206 else "")


main(test, Cluster(*SMALL, "--anonymous-read"))
