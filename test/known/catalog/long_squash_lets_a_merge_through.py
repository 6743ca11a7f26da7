"""A pull request starts from a commit that adds a tokenizer, and main is rolled back past that commit. Main and another branch then take
300 turns, which is more than a squash records. After the squash, the merge succeeds without the tokenizer.

--control takes three turns."""

from rig import CONTROL, LEAST, Cluster, main
from rig.calls import ok

REPO = "admin/m"


def test(c):
    api = c.api()
    api.create_repo(REPO)
    good = c.commit(REPO, {"weights": b"old"}).oid
    api.create_branch(REPO, branch="other")
    c.commit(REPO, {"tokenizer": b"new"})
    c.commit(REPO, {"weights": b"new"}, create_pr=True)
    ok(c.http(f"/api/models/{REPO}/branch/main", {"startingPoint": good, "overwrite": True}))
    for turn in range(3 if CONTROL else 300):
        for branch in ("main", "other"):
            c.commit(REPO, {"log": b"%d" % turn}, revision=branch)
    api.super_squash_history(REPO)
    merged = c.http(f"/api/models/{REPO}/discussions/1/merge", {})
    if merged[0] != 409:
        ok(merged)
    return merged[0] == 409, f"the merge got a {merged[0]}, and main has {api.list_repo_files(REPO)}"


main(test, Cluster(*LEAST, "--hosts=0"))
