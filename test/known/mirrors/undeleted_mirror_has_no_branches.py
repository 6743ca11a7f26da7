"""An undelete must bring a mirror back as it was.

The upstream has withdrawn a model, and its mirror is deleted as unused. The operator undeletes it.
With --control the operator is also the one who deletes it."""

import json

from rig import CONTROL, SMALL, Cluster, RigError, main, until


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.commit("lab/m", {"model.bin": b"weights"})
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint, "--mirror-unused", "1h" if CONTROL else "16s") as c:
        service = c.granary("token", "create", "mirror").stdout.strip()
        until("the import", lambda: c.get("lab/m", "model.bin")[0] == 200)
        stored = json.loads(c.http("/api/models?author=mirror")[1])[0]["id"]
        upstream.api().delete_repo("lab/m")
        if CONTROL:
            c.python(f"api.delete_repo({stored!r})", token=service)
        until("the deletion", lambda: c.http("/api/models?author=mirror") == (200, b"[]"))
        said = c.granary("undelete", stored, token=service).out
        status, _ = c.get("lab/m", "model.bin")
    if status not in (200, 404):
        raise RigError(f"the download got {status}")
    return status == 200, f"the undelete said {said!r}, and a download from lab/m then got {status}"


main(test, Cluster(*SMALL, "--anonymous-read"))
