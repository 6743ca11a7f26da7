"""A branch starts from an open pull request, and gets a pull request of its own. The branch then changes a file that the first had
changed, and is squashed. The merge is refused for good, as if the branch lacked the commit that it started from.

--control leaves the squash out."""

from rig import CONTROL, LEAST, Cluster, main
from rig.calls import ok

REPO = "admin/m"


def test(c):
    api = c.api()
    api.create_repo(REPO)
    c.commit(REPO, {"config": b"1"}, create_pr=True)
    api.create_branch(REPO, branch="dev", revision="refs/pr/1")
    c.commit(REPO, {"notes": b"1"}, revision="dev", create_pr=True)
    c.commit(REPO, {"config": b"2"}, revision="dev")
    if not CONTROL:
        api.super_squash_history(REPO, branch="dev")
    merged = c.http(f"/api/models/{REPO}/discussions/2/merge", {})
    if merged[0] == 409:
        return False, f"the merge got a 409: {merged[1].decode()}"
    ok(merged)
    return True, "the pull request was merged"


main(test, Cluster(*LEAST, "--hosts=0"))
