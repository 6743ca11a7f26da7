"""docs/releases.md: no --back returns to a release that `granary undo` took back. One does if a forced undo went further back than the
tag's last three commits, or brought back a deleted tag.

With --control the forced undo stays within those commits, and the tag is not deleted."""

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import looks, release


def back_after_an_undo(c, repo, releases, deleted):
    """Undoes the second of some releases, and returns the number of the one that is live after a rollback."""
    api = c.api()
    api.create_repo(repo)
    commits = [c.commit(repo, {"config.json": b"%d" % step}).oid for step in range(releases)]
    for commit in commits:
        release(c, repo, "prod", commit, check=True)
    if deleted:
        api.delete_tag(repo, tag="prod")
    c.granary("undo", next(line.split()[0] for line in c.granary("undo", "list", repo).stdout.splitlines() if commits[0] in line), "--force")
    release(c, repo, "prod", "--back")
    return commits.index(looks(c, repo, "prod")["live"]["commit"]) + 1


def test(c):
    far = back_after_an_undo(c, "admin/far", 3 if CONTROL else 5, deleted=False)
    gone = back_after_an_undo(c, "admin/gone", 2, deleted=not CONTROL)
    return far == gone == 1, f"from release 1, --back left the first tag at release {far}, and the second at release {gone}"


main(test, Cluster(*LEAST))
