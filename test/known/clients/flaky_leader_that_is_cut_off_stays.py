"""The leader is cut off from the gateways, and fails 40% of the calls that do reach it. It must hand over, as it does within about 10 s
if it fails none. --control leaves out the failing calls."""

import json
import subprocess
import time

from rig import CONTROL, Cluster, main


def test():
    with Cluster() as c:

        def leader():
            try:
                return json.loads(c.granary("status", "--json")).get("leader")
            except subprocess.CalledProcessError:
                return None

        first = leader()
        if not CONTROL:
            c.sim("set", first, "--error", "0.4")
        c.sim("partition", first, "--from", "gateway")
        began = time.time()
        while time.time() - began < 60:
            if leader() not in (first, None, ""):
                return True, f"another node leads after {time.time() - began:.0f} s"
            time.sleep(1)
        return False, "after 60 s the gateways still reach no leader"


if __name__ == "__main__":
    main(test)
