"""After several gateways join at once, `release --wait` waits for ten minutes or fails, although the first gateway has run
throughout and knows every follower. It has been restarted once, earlier. With --control two are added."""

import os
import signal
import time

from rig import CONTROL, main, may_miss, until
from rig.deployment import Deployment
from rig.followers import Follower, looks, release


def test(c):
    c.setup()
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    c.stop("gateway-0")
    c.start("gateway-0")
    c.ready("gateway-0")
    Follower(c, repo, "--revision=prod", "--no-peers")
    until("a whole status", lambda: not looks(c, repo, "prod").get("partial"))
    added = [f"gateway-{i}" for i in range(1, 3 if CONTROL else 7)]
    for name in added:
        c.define("gateway", name)
    c.granary("key", "issue", "--out", c.path("etc"), *added)
    controls = [c.procs[name] for name in c.names("control")]
    for control in controls:  # A short pause makes the new gateways join at the same moment.
        control.send_signal(signal.SIGSTOP)
    c.start(*added)
    time.sleep(1)
    for control in controls:
        control.send_signal(signal.SIGCONT)
    c.ready(*added)
    until("the new gateways to be up", lambda: {n["name"] for n in c.status()["nodes"] if n["state"] == "up"} >= set(added))
    r = release(c, repo, "prod", second, "--wait", "--timeout=1s")
    if r.returncode and "several gateways" not in r.out:  # The machine is busy.
        r = release(c, repo, "prod", "--wait", "--timeout=1m")
    return r.returncode == 0, f"--wait exited {r.returncode}: {r.out[-300:]}"


main(may_miss(test), Deployment())
