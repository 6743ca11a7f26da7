"""An upload without Xet is told that a part "was not uploaded" if every stager is down for 15 s.

The stagers come back with their disks. The upload must succeed, or fail with a retryable error. With --control they are down for 2 s."""

import os
import re
import threading
import time

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.nodes import kill
from rig.proxies import client_proxy


def test(c):
    stagers, outage = c.names("stager"), []
    c.sim("partition", "stager", "--from=host")  # so the parts are still staged

    def before(method, path):
        if method == "POST" and "lfs" in path and "upload" in path and not outage:
            outage.append(threading.Timer(2 if CONTROL else 30, c.sim, ("start", *stagers)))
            kill(c, *stagers)
            outage[0].start()
            time.sleep(1 if CONTROL else 25)

    r = c.push(
        "admin/m",
        "w.bin",
        os.urandom(70 << 20),
        release="0.36",
        endpoint=client_proxy(c.endpoint, before),
        HF_HUB_DISABLE_XET="1",
        check=False,
        timeout=150,
    )
    if not outage:
        raise RigError("the upload was not in parts: " + r.out[-300:])
    outage[0].join()
    if r.returncode == 0:
        return not c.unreadable(), "the upload succeeded"
    if not (status := re.search(r"(\d{3}) (Client|Server) Error", r.out)):
        raise RigError(r.out[-300:])
    return status[1] == "429" or status[1] >= "500", f"the upload failed with {status[1]} {re.findall('part .* uploaded.*', r.out)[:1]}"


main(test, Cluster(*LEAST))
