"""The lead goes round the control nodes while the hosts fail most calls, although they fail those of every control node alike.

One of three stagers that fails most calls does the same, more slowly. With --control, the hosts fail every call.
"""

import time

from rig import Cluster, main


def run(control):
    with Cluster("--hosts=30", "--stagers=3", "--gateways=1", "--cache-size=256MiB", "--staging-size=1GiB") as c:

        def moves():
            return sum(open(f"{c.dir}/logs/{n}.log").read().count("handing over the lead, because other") for n in c.names("control"))

        c.sim("set", "host", "--error", "1" if control else "0.95")
        end = time.time() + 90
        while time.time() < end and moves() < 3:
            time.sleep(1)
        return moves() == 0, f"the lead was handed over {moves()} times"


main(run)
