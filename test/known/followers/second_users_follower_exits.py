"""Two users share a cache through a group, with umask 002. Each runs a follower of the same tag. The second must start, but exits since
it may not set the time of the first one's record. With --control one user runs both."""

import os
import shutil

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.followers import release
from rig.script import read

GROUP = 2000


def test(c):
    repo, cache = c.api().create_repo("admin/m").repo_id, c.path("cache")
    commit = c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid
    release(c, repo, "prod", commit, check=True)
    program = shutil.copy(c.binary, c.path("granary"))
    os.mkdir(cache)
    os.chown(cache, 0, GROUP)
    os.chmod(cache, 0o2775)
    os.umask(0o002)

    def follow(user):
        become = ["setpriv", f"--reuid={user}", f"--regid={GROUP}", "--clear-groups"]
        child = c.spawn([*become, program, "pull", repo, "--revision=prod", "--follow", "--no-peers", "--keep=2"], HF_HUB_CACHE=cache)
        until("the first pull", lambda: child.poll() is not None or f"snapshots/{commit}\n" in read(child.log).decode())
        return child.poll(), read(child.log).decode()

    os.chmod(c.tmp, 0o755)
    code, said = follow(2001)
    if code is not None:
        raise Missed("the first user cannot use the cache: " + said)
    code, said = follow(2001 if CONTROL else 2002)
    return code is None, f"the second follower has exit status {code}, and said: {said}"


main(may_miss(test), Cluster(*LEAST))
