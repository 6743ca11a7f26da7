"""Only an unread mirror may be deleted after --mirror-unused.

An operator keeps a mirrored model by moving it to a team, since a mirror cannot be duplicated by its public name. The team commits
its own weights there, and goes on reading them. With --control the operator duplicates the copy instead."""

import json

from rig import CONTROL, SMALL, Cluster, RigError, main, until, wait

UNUSED = 24


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.commit("lab/m", {"model.bin": b"public"})
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint, f"--mirror-unused={UNUSED}s") as c:
        c.granary("org", "add", "team")
        c.granary("org", "add-member", "team", "mirror", "--role", "write")
        researcher, service = c.user("researcher", "team"), c.granary("token", "create", "mirror").stdout.strip()
        until("the import", lambda: c.get("lab/m", "model.bin")[0] == 200)
        stored = json.loads(c.http("/api/models?author=mirror")[1])[0]["id"]
        if CONTROL:
            status, body = c.http(f"/api/models/{stored}/duplicate", {"repository": "team/m"}, token=service)
        else:
            status, body = c.http("/api/repos/move", {"fromRepo": stored, "toRepo": "team/m", "type": "model"}, token=service)
        if status in (400, 403, 409) and not CONTROL:
            return True, f"the move was refused: {body}"
        if status != 200:
            raise RigError(f"team/m could not be made: {status} {body}")
        c.push("team/m", "tuned.bin", b"our own weights", token=researcher)
        gone = wait(lambda: c.get("team/m", "tuned.bin", token=researcher)[0] == 404, 2 * UNUSED)
    return not gone, "team/m, which has a commit of its own and was read twice a second, " + ("was deleted" if gone else "stayed")


main(test, Cluster(*SMALL, "--anonymous-read"))
