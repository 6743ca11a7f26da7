"""The undo of an old release is refused without --force while the tag exists, since it has moved on. Once the tag is deleted, the same undo
puts it back at the first release, and every follower switches to that. An Undo page that was left open sends this request too.
With --control the tag is not deleted."""

from rig import CONTROL, LEAST, Cluster, main, wait
from rig.followers import Follower, release


def test(c):
    api = c.api()
    repo = api.create_repo("admin/m").repo_id
    first, second, last = (c.commit(repo, {"config.json": b"%d" % step}).oid for step in range(3))
    release(c, repo, "prod", first, check=True)
    release(c, repo, "prod", second, check=True)
    move = next(line.split()[0] for line in c.granary("undo", "list", repo).stdout.splitlines() if first in line)
    release(c, repo, "prod", last, check=True)
    server = Follower(c, repo, "--revision=prod")
    if not CONTROL:
        api.delete_tag(repo, tag="prod")
    r = c.granary("undo", move, check=False)
    went_back = r.returncode == 0 and wait(lambda: server.commit() == first, 60)
    return not went_back, f"the undo exited {r.returncode}, and the server is on the {'first' if went_back else 'last'} release: {r.out}"


main(test, Cluster(*LEAST))
