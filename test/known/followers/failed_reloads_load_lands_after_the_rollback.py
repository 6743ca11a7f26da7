"""A script starts its load in the background, gives up on it and fails. That load then ends after `release --back --wait` has exited 0.

With --control the script stops the load before it fails."""

import os

from rig import CONTROL, LEAST, Cluster, main, wait
from rig.followers import Follower, release

RELOAD = f"""
if [ -s $GRANARY_PATH/slow ]; then
    (for _ in $(seq 1800); do [ -e go ] && break; sleep 0.1; done; printf %s $GRANARY_COMMIT >serving) >/dev/null 2>&1 &
    {"kill $!" if CONTROL else ""}
    exit 1
fi
printf %s $GRANARY_COMMIT >serving
"""


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    at = c.folder("server", {"reload": RELOAD.encode()})
    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "slow": slow}).oid for slow in (b"", b"yes"))
    release(c, repo, "prod", good, check=True)
    Follower(c, repo, "--revision=prod", f"--exec=cd {at} && sh reload")
    release(c, repo, "prod", "--wait", check=True)
    release(c, repo, "prod", bad, "--wait")
    release(c, repo, "prod", "--back", "--wait", check=True)
    open(f"{at}/go", "w").close()
    withdrawn = wait(lambda: open(f"{at}/serving").read() == bad, 15)
    return not withdrawn, f"--back --wait exited 0, and the server has loaded the {'withdrawn' if withdrawn else 'earlier'} release"


main(test, Cluster(*LEAST))
