"""A stock client should never wait for a base, nor for slow hosts. The hosts send 20 kB/s, and a stager keeps the base of a
checkpoint. That stager is paused for 3 s as the next step's manifest arrives. --control leaves the pause out."""

import os
import signal
import threading
import time

from rig import CONTROL, Cluster, RigError, main, wait, weights
from rig.proxies import client_proxy

REPO = "admin/m"


def upload(c, data, **how):
    path, began = c.folder("out", {"w.safetensors": weights.safetensors(data)}) + "/w.safetensors", time.time()
    return c.hf("upload", REPO, path, **how).returncode, round(time.time() - began, 1)


def keeper(c):
    name = f"{c.bundles(REPO, 'w.safetensors')[0]['generation']:016x}"
    return next((n["pid"] for n in c.nodes("stager") if os.path.exists(os.path.join(n["dir"], "kept", name))), None)


def test(c):
    for seed in range(4):
        data = weights.first(48 << 20, seed)
        upload(c, data)
        c.placed()
        if pid := wait(lambda: keeper(c), 3):
            break
    else:
        raise RigError("no stager keeps a copy")
    armed = []

    def pause(_, path):
        if "/shards" in path and armed:
            os.kill(armed.pop(), signal.SIGSTOP)
            threading.Timer(3, os.kill, (pid, signal.SIGCONT)).start()

    endpoint = client_proxy(c.endpoint, pause)
    c.sim("set", "host", "--bandwidth=20kB")
    times = []
    for step in range(3):
        data = weights.trained(data, step, 0.005)
        if step and not CONTROL:
            armed.append(pid)
        code, took = upload(c, data, endpoint=endpoint, check=False, timeout=45)
        times.append(took)
        if code == 124 and step:
            return False, f"steps took {times} s, all but the first beside a pause of 3 s, and the last was stopped"
        if code or armed:
            raise RigError(f"the upload exited {code}, or sent no manifest")
        time.sleep(6 if step == 1 else 0)  # until the gateway trusts that stager again
    return True, f"steps took {times} s"


main(test, Cluster("--gateways=1", "--host-lost-after=1h"))
