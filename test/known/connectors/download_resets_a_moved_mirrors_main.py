"""A download must never take a committed file off a branch.

An operator keeps a mirrored model by moving it to a team, which commits its own weights there. Somebody else then downloads the
public model. With --control nobody does."""

import json

from rig import CONTROL, SMALL, Cluster, RigError, main, until, wait


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.commit("lab/m", {"model.bin": b"public"})
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint) as c:
        c.granary("org", "add", "team")
        c.granary("org", "add-member", "team", "mirror", "--role", "write")
        researcher, service = c.user("researcher", "team"), c.granary("token", "create", "mirror").stdout.strip()
        until("the import", lambda: c.get("lab/m", "model.bin")[0] == 200)
        stored = json.loads(c.http("/api/models?author=mirror")[1])[0]["id"]
        status, body = c.http("/api/repos/move", {"fromRepo": stored, "toRepo": "team/m", "type": "model"}, token=service)
        if status in (400, 403, 409):
            return True, f"the move was refused: {body}"
        if status != 200:
            raise RigError(f"team/m could not be made: {status} {body}")
        c.push("team/m", "model.bin", b"tuned", token=researcher)
        if not CONTROL:
            c.hf("download", "lab/m", token=c.user("outsider"))
        wait(lambda: c.get("team/m", "model.bin") == (200, b"public"), 10)
        status, got = c.get("team/m", "model.bin")
    if status != 200:
        raise RigError(f"the team's download got {status}")
    return got == b"tuned", f"the team committed tuned weights, and its main has the {got.decode()} ones"


main(test, Cluster(*SMALL, "--anonymous-read"))
