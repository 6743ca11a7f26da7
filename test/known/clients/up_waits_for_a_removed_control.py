"""A control node is removed from a cluster of `granary up`, which is then restarted. It must become ready. --control removes none."""

import os
import signal
import subprocess
import time

from rig import CONTROL, GRANARY, Cluster, main


def test():
    with Cluster() as c:
        if not CONTROL:
            env = dict(c.env(), GRANARY_KEY=os.path.join(c.dir, "cluster.key"))
            subprocess.run([GRANARY, "control", "remove", "control-4"], env=env, check=True, capture_output=True)
            time.sleep(3)
        c.up.send_signal(signal.SIGINT)
        c.up.wait(40)
        with open(os.path.join(c.tmp, "again.log"), "w") as log:
            c.up = subprocess.Popen(c.up.args, env=dict(os.environ, GOMAXPROCS="2"), stdout=log, stderr=log, process_group=0)
        for _ in range(45):
            time.sleep(1)
            if os.path.exists(os.path.join(c.dir, "cluster.json")):
                return True, "it is ready again"
        return False, "after 45 s it still says: " + open(log.name).read().splitlines()[-1]


if __name__ == "__main__":
    main(test)
