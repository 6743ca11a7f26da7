"""control-N was replaced under its name at a new address. One control node was missed when the key files were edited.
A commit lands on the new node and two others while two are down. The power fails, and those two others lose their disks.
The old machine boots before the new one. Three of five members have kept their folders, so the commit must survive.
--control   the old machine stays off.   --edited   every key file was edited"""

import json
import os
import sys
import time

import rig
import rig_extras
from rig import say


def scenario(c):
    c.setup()
    rig_extras.create(c, "admin/m")
    leader = c.leader()
    old, a, *lag = [n for n in c.names("control") if n != leader]
    others = [leader, a, *lag]
    c.kill(old)
    new = "control-new"
    c.define(new)
    c.conf[new]["name"] = old
    addr = c.conf[new]["listen"]
    c.run("control", "replace", old, old + "=" + addr)
    key = json.load(open(c.key))
    key["controls"] = key["controls"].replace(c.conf[old]["listen"], addr)
    json.dump(key, open(c.key, "w"))
    for n in [new] + (others if "--edited" in sys.argv else others[:-1]):
        c.install(n, c.key)
    c.start(new)
    c.ready(new)
    time.sleep(1)
    c.kill(*lag)
    if rig_extras.commit(c, "admin/m", {"f": b"x"})[0] != 200:
        raise rig.RigError("the commit failed")
    c.kill(new, leader, a)
    c.empty(leader, a)
    c.start(*others, *([] if rig.CONTROL else [old]))
    time.sleep(5)
    say(c.run("control", "status", check=False).out[:400])
    c.start(new)
    time.sleep(4)
    say(c.run("control", "status", check=False).out[:900], c.ops(new, "/readyz"))
    st = rig.http(c.endpoint() + "/admin/m/resolve/main/f", c.token)
    return st == (200, b"x"), f"the acknowledged file: {st}"


rig.main(scenario, hosts=1, binary=os.environ.get("GRANARY_BIN", rig.BIN))
