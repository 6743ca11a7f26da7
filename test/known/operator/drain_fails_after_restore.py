"""Cleanup deletes a retired bundle, and later the operator restores the last backup but one, which still lists it. Then a host dies.

Right: the dead host can be drained, since every file and every backup is whole.
--control   cleanup has not deleted the bundle by the time of the restore
"""

import re
import time

import rig
import rig_extras
from rig import say

GRACE = 20


def scenario(c):
    c.setup()
    c.push("admin/kept", "a.bin")
    c.push("admin/old", "a.bin")
    c.placed()
    rig_extras.delete(c, "admin/old")
    c.run("gc")
    time.sleep(GRACE - 5)
    first = re.search(r"Backup (\d+)", c.run("control", "backup").out)[1]
    time.sleep(7)
    if not rig.CONTROL:
        say(" ".join(c.run("gc").out.split()))
    c.run("control", "backup")
    controls = c.names("control")
    c.stop(*controls)
    c.empty(*controls)
    c.restore("control-0", "--backup", first)
    c.kill(*(dead := c.names("host")[-3:]))
    c.after_restore()
    c.run("gc")
    c.run("gc")
    say(c.run("fsck").out)
    r = c.run("drain", *dead, check=False, timeout=60)
    say(c.run("status").out)
    return r.returncode == 0, "drain: " + r.out


rig.main(scenario, hosts=35, control_config={"gc-grace": f"{GRACE}s"})
