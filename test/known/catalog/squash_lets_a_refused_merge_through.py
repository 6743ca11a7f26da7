"""A pull request starts from a commit that changes the config, and adds weights to match. Main is then rolled back past that commit, so
the merge is refused. Once main has been squashed it succeeds, and main has the new weights with the old config.

--control leaves the squash out."""

from rig import CONTROL, LEAST, Cluster, main
from rig.calls import ok

REPO = "admin/m"


def test(c):
    api = c.api()
    api.create_repo(REPO)
    good = c.commit(REPO, {"config": b"old", "weights": b"old"}).oid
    c.commit(REPO, {"config": b"new"})
    c.commit(REPO, {"weights": b"new"}, create_pr=True)
    ok(c.http(f"/api/models/{REPO}/branch/main", {"startingPoint": good, "overwrite": True}))
    if not CONTROL:
        api.super_squash_history(REPO)
    merged = c.http(f"/api/models/{REPO}/discussions/1/merge", {})
    if merged[0] != 409:
        ok(merged)
    config, weights = (ok(c.get(REPO, path)).decode() for path in ("config", "weights"))
    return config == weights, f"the merge got a {merged[0]}, and main has the {weights} weights with the {config} config"


main(test, Cluster(*LEAST, "--hosts=0"))
