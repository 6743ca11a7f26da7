"""One user's uploads have filled staging, since the hosts are slow. Another's commit of 40 MB of regular files must not wait for them.

With --control that commit has 1 MB."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, hf, main, may_miss, until
from rig.calls import Caller, small
from rig.nodes import metric
from rig.script import Late


def test(c):
    bob = c.user("bob")
    repo = c.api(bob).create_repo("bob/notes").repo_id
    c.sim("set", "host", "--bandwidth=10kB")
    for name in "ab":
        c.spawn(hf("upload", "admin/" + name, c.folder(name, {"w.h5": os.urandom(200 << 20)}), "."))
    until("staging to fill", lambda: metric(c, c.names("gateway"), "granary_staging_waiting_bundles") >= 2)
    files = [small(f"{i}.txt", os.urandom(500_000)) for i in range(2 if CONTROL else 80)]
    try:
        Caller(c, bob, timeout=90 if CONTROL else 10).commit(repo, files)
    except RigError as e:
        if "TimeoutError" not in str(e):
            raise
        if CONTROL:
            raise Late(e) from e
        return False, "the commit was still waiting after 10 s"
    return True, "the commit landed while staging was full"


main(may_miss(test), Cluster(*LEAST, "--staging-size=256MiB"))
