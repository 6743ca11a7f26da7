"""Any user who can read a public model can make its owner's `release --wait` fail, by following the tag with a reload that fails.

The lab's own server switches. With --control the outsider's reload succeeds."""

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow_alone


def test(c):
    repo = c.api().create_repo("admin/m", private=False).repo_id
    first = c.commit(repo, {"config.json": b"1"}).oid
    c.granary("release", repo, "prod", "main")
    follow_alone(c, repo, "--revision=prod", "--name=gpu-1")
    follow_alone(
        c, repo, "--revision=prod", "--name=laptop", "--exec=" + ("true" if CONTROL else f"test $GRANARY_COMMIT = {first}"), token=c.user("outsider")
    )
    c.commit(repo, {"config.json": b"2"})
    r = c.granary("release", repo, "prod", "main", "--wait", "--timeout=40s", check=False)
    return r.returncode == 0, f"the owner's release exited {r.returncode}: {r.out[-260:]}"


main(test, Cluster(*LEAST))
