"""The --exec of a follower that was killed keeps running, and its successor does not stop it. So a withdrawn release is
loaded after `release --back --wait` has exited 0. With --control the follower gets SIGTERM, and not SIGKILL."""

import os
import signal
import time

from rig import CONTROL, LEAST, Cluster, main, until
from rig.followers import Follower, looks, release


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    at = c.folder("server", {"load": b"printf %s $GRANARY_COMMIT >loading\nsleep $(cat $GRANARY_PATH/seconds)\nprintf %s $GRANARY_COMMIT >serving\n"})

    def read(name):
        return os.path.exists(f"{at}/{name}") and open(f"{at}/{name}").read()

    def start():
        return Follower(c, repo, "--revision=prod", "--name=gpu-1", f"--exec=cd {at} && sh load", home="gpu-1").child

    good, bad = (c.commit(repo, {"model.h5": os.urandom(1 << 20), "seconds": seconds}).oid for seconds in (b"0", b"15"))
    release(c, repo, "prod", good, check=True)
    first = start()
    release(c, repo, "prod", bad, check=True)
    until("the slow load to begin", lambda: read("loading") == bad)
    first.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    first.wait(30)
    start()
    release(c, repo, "prod", "--back", "--wait", check=True)
    time.sleep(18)
    return read("serving") == good, (
        f"--back --wait exited 0, the hub says {looks(c, repo, 'prod')['live']['states']} for {good:.7}, "
        f"and the model's server has loaded {read('serving'):.7}; the withdrawn release is {bad:.7}"
    )


main(test, Cluster(*LEAST))
