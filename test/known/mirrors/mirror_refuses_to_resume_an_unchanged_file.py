"""A download of a file that never replaced another can be resumed, as by `curl -C -` or `wget -c`.

On a mirror's main it gets a 412, from the first import on. With --control it asks for another branch with the same commit."""

from rig import CONTROL, SMALL, Cluster, RigError, main, until


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.commit("lab/m", {"model.bin": b"the only version"})
    upstream.api().create_branch("lab/m", branch="other")
    branch = "other" if CONTROL else "main"
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint) as c:
        until("the import", lambda: c.get("lab/m", "model.bin", branch)[0] == 200)
        status, rest = c.get("lab/m", "model.bin", branch, headers={"Range": "bytes=9-"})
    if status not in (206, 412):
        raise RigError(f"the resumed download got {status}")
    return rest == b"version", f"the resumed download got {status}: {rest.decode()}"


main(test, Cluster(*SMALL, "--anonymous-read"))
