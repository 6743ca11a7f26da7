"""`granary up` does not start if the shell exports GRANARY_DIR with the cluster's folder, and its advice is to empty that folder.

The nodes inherit the variable, which this release takes for a node's default folder. --control does not export it.
"""

import os

from rig import BIN, CONTROL, LEAST, Cluster, RigError, main, until
from rig.cluster import USUAL


class NotStarted(Cluster):
    def __enter__(self):
        return self


def test(c):
    c.gateways = ["http://127.0.0.1"]  # no client calls it
    c.up = c.spawn([BIN, "up", "--dir", c.dir, *USUAL, *LEAST], **({} if CONTROL else {"GRANARY_DIR": c.dir}))
    until("the start or the end", lambda: c.info() or c.up.poll() is not None, 200)
    said = open(c.up.log).read()
    if c.up.poll() is not None and "default folder" not in said:
        raise RigError("the cluster did not start: " + said[-500:])
    return c.up.poll() is None, "the cluster started" if c.up.poll() is None else said.splitlines()[-1].replace(os.path.join(c.tmp, ""), "")


main(test, NotStarted())
