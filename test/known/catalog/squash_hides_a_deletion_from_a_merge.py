"""A merge is refused if the pull request started from changes that the target lacks, and a squash changes no verdict.

A branch deletes an adapter, and is squashed. A pull request starts from there and brings weights with the adapter merged in. It is merged
into main, which then has those weights and the adapter too. --control leaves the squash out."""

from rig import CONTROL, LEAST, Cluster, main
from rig.calls import ok

REPO = "admin/m"


def test(c):
    api = c.api()
    api.create_repo(REPO)
    c.commit(REPO, {"weights": b"base", "adapter": b"tuned"})
    api.create_branch(REPO, branch="dev")
    c.commit(REPO, {}, delete=["adapter"], revision="dev")
    if not CONTROL:
        api.super_squash_history(REPO, branch="dev")
    c.commit(REPO, {"weights": b"base and adapter"}, create_pr=True, parent_commit=api.model_info(REPO, revision="dev").sha)
    merged = c.http(f"/api/models/{REPO}/discussions/1/merge", {})
    if merged[0] != 409:
        ok(merged)
    reviewed, got = (api.list_repo_files(REPO, revision=rev) for rev in ("refs/pr/1", "main"))
    return merged[0] == 409 or got == reviewed, f"the merge got a {merged[0]}, the pull request has {reviewed}, and main has {got}"


main(test, Cluster(*LEAST, "--hosts=0"))
