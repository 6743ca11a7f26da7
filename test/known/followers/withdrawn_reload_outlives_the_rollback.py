"""A reload that runs a step under `timeout` is not stopped by the next release. So the withdrawn release is loaded after
`release --back --wait` has exited 0, and the hub goes on saying that the server has finished the rollback.

With --control the script runs the same step without `timeout`."""

import os
import time

from rig import CONTROL, LEAST, Cluster, main, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    at = c.folder(
        "server",
        {
            "reload": f"set -e\n{'' if CONTROL else 'timeout 600'} sh load\necho reloaded\n".encode(),
            "load": b"printf %s $GRANARY_COMMIT >loading\nsleep $(cat $GRANARY_PATH/seconds)\nprintf %s $GRANARY_COMMIT >serving\n",
        },
    )

    def read(name):
        return os.path.exists(f"{at}/{name}") and open(f"{at}/{name}").read()

    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "seconds": seconds}).oid for seconds in (b"0", b"15"))
    release(c, repo, "prod", good, check=True)
    Follower(c, repo, "--revision=prod", "--name=gpu-1", f"--exec=cd {at} && sh reload")
    release(c, repo, "prod", "--wait", check=True)
    release(c, repo, "prod", bad, check=True)
    until("the slow load to begin", lambda: read("loading") == bad)
    release(c, repo, "prod", "--back", "--wait", check=True)
    time.sleep(18)
    return read("serving") == good, (
        f"--back --wait exited 0, the hub says {looks(c, repo, 'prod')['live']['states']} for {good:.7}, "
        f"and the model's server has loaded {read('serving'):.7}; the withdrawn release is {bad:.7}"
    )


main(test, Cluster(*LEAST))
