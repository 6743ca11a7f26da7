"""The gateways reach only one control node, which leads. One slow sync makes it hand over, and it is not given the lead back for 10 minutes.

With --control there is no slow sync.
"""

import subprocess
import time

from rig import Cluster, RigError, main, request


def run(control):
    with Cluster("--hosts=30", "--stagers=3", "--gateways=1", "--cache-size=256MiB", "--staging-size=1GiB") as c:

        def create(timeout):
            return request("POST", c.endpoint + "/api/repos/create", c.token, {"name": f"r{time.time_ns()}"}, timeout=timeout).status == 200

        leader = c.status(60)["leader"]
        c.sim("partition", *[n for n in c.names("control") if n != leader], "--from", "gateway")
        time.sleep(5)
        if not create(60):
            raise RigError("the cut alone stopped the hub")
        if not control:
            syncs = "fsync,fdatasync"
            slow = subprocess.Popen(
                ["strace", "-f", "-o", "/dev/null", "-e", "trace=" + syncs, "-e", f"inject={syncs}:delay_enter=2s", "-p", str(c.pid(leader))],
                stderr=subprocess.PIPE,
            )
            slow.stderr.readline()
            create(3)
            slow.terminate()
            slow.wait()
        began = time.time()
        while not (served := create(5)) and time.time() < began + 75:
            time.sleep(0.2)
        return served, f"the hub {'served' if served else 'was still down'} {time.time() - began:.0f} s after the disk of {leader} was well again"


main(run)
