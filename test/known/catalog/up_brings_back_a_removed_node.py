"""A stager that was drained and removed stays out of the cluster when `granary up` starts again.

With --control a host is removed instead.
"""

import json
import signal
import subprocess
import time

import rig


def test(c):
    name = "host-30" if rig.CONTROL else "stager-3"

    def is_listed():
        return any(node["name"] == name for node in json.loads(c.granary("status", "--json").stdout)["nodes"])

    c.granary("drain", name)
    c.granary("remove", name)
    if is_listed():
        raise RuntimeError(f"{name} was not removed")
    c.up.send_signal(signal.SIGINT)
    c.up.wait(60)
    c.up = subprocess.Popen(c.up.args, stdout=c.log, stderr=c.log, start_new_session=True)
    c.wait()
    for _ in range(10):
        if is_listed():
            raise rig.Fault(f"{name} was removed, and is in the cluster again after a restart of `up`")
        time.sleep(0.5)
    return f"{name} stayed out"


rig.run(test, "--stagers", "4", "--hosts", "31")
