"""`status` goes on saying LOST, and GranaryDataLost goes on firing, after the only lost file has been deleted.

21 hosts of a patch's pack are lost. The owner deletes that repository, so `fsck` passes and names nothing. `status` and the
alert's metric must then agree. With --control the lost file is a plain one.
"""

import re

from rig import CONTROL, Missed, main, may_miss, until, wait
from rig.backups import Operated
from rig.weights import run_of


def test(c):
    c.setup()
    for data in run_of(1 if CONTROL else 2):
        c.push_step("admin/m", data)
    c.placed()
    if c.is_patched("admin/m") == CONTROL:
        raise Missed("the last step is not stored as planned")
    c.kill(*c.bundles("admin/m", "model.safetensors")[0]["hosts"][:21])
    c.drop_caches()
    until("the loss to show", lambda: c.status()["bundles"]["lost"] > 0)
    if c.granary("fsck", check=False).returncode == 0:
        raise Missed("no file is lost")

    c.python("api.delete_repo('admin/m')")
    c.granary("gc")
    c.granary("gc")
    fsck = c.granary("fsck")
    agrees = wait(lambda: c.status()["bundles"]["lost"] == 0, 30)
    metric = re.search(rb'granary_bundles{state="lost"} (\d+)', c.ops(c.leader(), "/metrics")[1])[0].decode()
    headline = c.granary("status", check=False).stdout.splitlines()[0]
    return agrees, f"fsck says {fsck.stdout.splitlines()[-1]!r}, status says {headline!r}, and the metric is {metric}"


main(may_miss(test), Operated(hosts=52, config={"control": {"host-lost-after": "5s"}}))
