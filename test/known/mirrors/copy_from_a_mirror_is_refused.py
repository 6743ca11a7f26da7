"""`hf cp` must copy a model that `hf download` gives, into a repository or a bucket.

From a mirror, one copy is refused as a change to the mirror, and the other is told that there is no such model.
With --control the source is an import of the same model."""

from rig import CONTROL, SMALL, Cluster, main


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    public(upstream, "lab/m")
    upstream.commit("lab/m", {"model.bin": b"weights"})
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint) as c:
        source = "admin/imported" if CONTROL else "lab/m"
        if CONTROL:
            c.granary("import", "lab/m", "--from", upstream.endpoint, "--to", source)
        c.hf("download", source)
        c.python('api.create_repo("admin/base"), api.create_bucket("admin/runs")')
        copies = {target: c.hf("cp", f"hf://{source}/", f"hf://{target}/", check=CONTROL, NO_COLOR="1") for target in ("admin/base", "buckets/admin/runs")}
    failed = [f"the copy to {target} failed: {r.out:.350}" for target, r in copies.items() if r.returncode]
    return not failed, "; ".join(failed) or "both copies succeeded"


main(test, Cluster(*SMALL, "--anonymous-read"))
