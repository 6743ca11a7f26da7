"""Before version 7, a pull request to main starts from another branch's commit that adds a tokenizer, and main is squashed.
After the upgrade, the merge succeeds without the tokenizer.

--control opens the pull request after the upgrade."""

from rig import BIN, CONTROL, Deployment, main, until
from rig.calls import ok

SIXTH = "f27acecbacc3d49a556ddf3ac8b78aa9ad89f350"
REPO = "admin/m"


def test(c):
    c.binary = c.build(SIXTH)
    c.setup()
    api = c.api()
    api.create_repo(REPO)
    c.commit(REPO, {"weights": b"old"})
    api.create_branch(REPO, branch="dev")
    base = c.commit(REPO, {"tokenizer": b"new"}, revision="dev").oid

    def propose():
        c.commit(REPO, {"weights": b"new"}, create_pr=True, parent_commit=base)

    if not CONTROL:
        propose()
    api.super_squash_history(REPO)
    c.binary = BIN
    for name in c.conf:
        c.stop(name)
        c.start(name)
    c.ready(*c.conf)
    until("version 7", lambda: c.status()["version"] >= 7)
    if CONTROL:
        propose()
    merged = c.http(f"/api/models/{REPO}/discussions/1/merge", {})
    if merged[0] != 409:
        ok(merged)
    return merged[0] == 409, f"the merge got a {merged[0]}, and main has {api.list_repo_files(REPO)}"


main(test, Deployment(hosts=1))
