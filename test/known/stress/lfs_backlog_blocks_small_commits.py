"""While staging is full, two users' LFS uploads keep every other user from committing a 10 kB file.

The hosts are slowed until staging fills. Two users each push a large file with the stock client and Xet off.
A third then pushes a 10 kB config.json to a repository of their own. --control has the two push by Xet.
"""

import json
import os
import subprocess
import time

from rig import CONTROL, RigError, cluster, main

WAIT = 75


def metric(hub, name):
    lines = hub.ops(hub.nodes("gateway")[0], "/metrics").splitlines()
    return next(float(x.split()[-1]) for x in lines if x.startswith(name + " "))


def run():
    hf, pushes = os.path.abspath(".venv/current/bin/hf"), []
    with cluster("--staging-size=256MiB", "--gateway-memory=1GiB") as hub:
        try:
            tokens = {name: hub.user(name) for name in ("ann", "bob", "carol")}
            if hub.sim("set", "host", "--bandwidth", "10kB").returncode:
                raise RigError("the hosts could not be slowed")
            for name in ("ann", "bob"):
                path = os.path.join(hub.dir, name + ".bin")
                with open(path, "wb") as f:
                    f.write(os.urandom(250 << 20))
                env = hub.env(tokens[name], name, HF_HUB_DISABLE_XET="0" if CONTROL else "1")
                pushes.append(subprocess.Popen([hf, "upload", name + "/m", path], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            deadline = time.time() + 90
            while metric(hub, "granary_staging_waiting_bundles") < 1:
                if time.time() > deadline:
                    raise RigError("staging did not fill")
                time.sleep(0.5)
            time.sleep(15)
            small = os.path.join(hub.dir, "config.json")
            with open(small, "w") as f:
                json.dump({"labels": [os.urandom(8).hex() for _ in range(500)]}, f)
            began = time.time()
            pushes.append(
                subprocess.Popen(
                    [hf, "upload", "carol/m", small], env=hub.env(tokens["carol"], "carol"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
            )
            try:
                code = pushes[-1].wait(WAIT)
            except subprocess.TimeoutExpired:
                held, waiting = metric(hub, "granary_gateway_request_memory_bytes"), metric(hub, "granary_gateway_requests_waiting_for_memory")
                return (
                    False,
                    f"a third user's commit of 10 kB was still waiting after {WAIT} s; {held / 2**20:.0f} MiB of request memory is held, and {waiting:.0f} request waits for it",
                )
            return code == 0, f"the small commit ended with {code} after {time.time() - began:.1f} s, with staging full"
        finally:
            for p in pushes:
                p.kill()


main(run)
