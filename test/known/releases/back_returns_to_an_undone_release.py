"""After `granary undo` has taken a bad release back, `release --back` moves the tag forward to that bad release again.

With --control the bad release is taken back by --back, and the second --back goes to the first release."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    names = {c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid: name for name in ("first", "second", "bad")}
    for commit in names:
        release(c, repo, "prod", commit, check=True)
    server, second = Follower(c, repo, "--revision=prod"), list(names)[1]
    if CONTROL:
        release(c, repo, "prod", "--back", check=True)
    else:
        c.granary("undo", next(line.split()[0] for line in c.granary("undo", "list", repo).stdout.splitlines() if second in line))
    if looks(c, repo, "prod")["live"]["commit"] != second:
        raise RigError("the bad release was not taken back")
    release(c, repo, "prod", "--wait", check=True)
    r = release(c, repo, "prod", "--back", "--wait")
    return names[
        server.commit()
    ] != "bad", f"from the second release, --back exited {r.returncode} and took the server to the {names[server.commit()]} one"


main(test, Cluster(*LEAST))
