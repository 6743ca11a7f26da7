"""All five control machines come back from a power cut with new addresses, and with their folders whole.

The operator edits `controls` in the key files, and runs `granary control replace NAME NAME=ADDR` for each.
Right: the hub comes back with every commit. --control moves four of the five.
"""

import json
import time

import rig


def scenario(c):
    c.setup()
    controls, members = c.names("control"), c.names("stager") + c.names("gateway")
    c.push("admin/model", "w.bin")
    c.kill(*controls)
    moved = controls[:4] if rig.CONTROL else controls
    for n in moved:
        c.conf[n]["listen"] = c.addr()
    for path in [c.key] + [c.conf[n]["key"] for n in controls + members]:
        key = json.load(open(path))
        key["controls"] = ",".join(map(c.peer, controls))
        json.dump(key, open(path, "w"))
    c.start(*controls)
    time.sleep(3)
    said = []
    for n in moved * 2:
        if c.ops(n, "/readyz")[0] != 200:
            r = c.run("control", "replace", n, c.peer(n), check=False)
            rig.say("replace", n, "->", r.returncode, r.out[:200])
            said.append(r.out)
    try:
        c.ready(*controls, seconds=30)
    except rig.RigError:
        rig.say(c.run("control", "status", check=False).out)
        return False, "five whole folders, and no way to a leader: `control replace` says: " + said[-1]
    c.stop(*members)
    c.start(*members)
    c.ready(*members)
    bad = c.unreadable()
    return not bad, f"unreadable: {bad}" if bad else "the hub is back with its file"


rig.main(scenario)
