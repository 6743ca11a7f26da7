"""One pull request changes the config, and a second starts from it and adds weights to match. The first is merged, and main is rolled
back. The second is then merged although main lacks what it started from, so main has the new weights with the old config.

--control leaves the rollback out."""

from rig import CONTROL, LEAST, Cluster, main
from rig.calls import ok

REPO = "admin/m"


def test(c):
    api = c.api()
    api.create_repo(REPO)
    good = c.commit(REPO, {"config": b"old", "weights": b"old"}).oid
    first = c.commit(REPO, {"config": b"new"}, create_pr=True).oid
    c.commit(REPO, {"weights": b"new"}, create_pr=True, parent_commit=first)
    api.merge_pull_request(REPO, 1)
    if not CONTROL:
        ok(c.http(f"/api/models/{REPO}/branch/main", {"startingPoint": good, "overwrite": True}))
    merged = c.http(f"/api/models/{REPO}/discussions/2/merge", {})
    if merged[0] != 409:
        ok(merged)
    config, weights = (ok(c.get(REPO, path)).decode() for path in ("config", "weights"))
    return config == weights, f"the merge got a {merged[0]}, and main has the {weights} weights with the {config} config"


main(test, Cluster(*LEAST, "--hosts=0"))
