"""A bundle that has lost 21 shards is not rebuilt from a gateway's cache, which has it whole.

This is beyond the 20 hosts that are promised. Right: while the hub can still give the whole file, it saves it, so that the file
outlasts the caches. --control destroys 20 hosts.
"""

import time

import rig


def scenario(c):
    c.setup()
    c.push("admin/m", "model.bin", size=3 << 20)
    c.placed()
    c.drop_caches()
    if c.unreadable():
        raise rig.RigError("unreadable at the start")
    gone = c.bundles("admin/m", "model.bin")[0]["hosts"][: 20 if rig.CONTROL else 21]
    c.kill(*gone)
    rig.until("the hosts to be lost", lambda: list(c.states().values()).count("lost") == len(gone))
    time.sleep(30)
    checked = c.run("fsck", "--deep", check=False)
    time.sleep(10)
    served = not c.unreadable()
    rig.say(checked.out, "\nserved:", served)
    c.drop_caches()
    if bad := c.unreadable(timeout=70):
        return (
            False,
            f"40 s after the hosts were lost, a download {'worked' if served else 'failed'} and fsck exited with {int(checked.returncode)}; without the caches, {bad[0]}",
        )
    return True, "the file outlasted the caches"


rig.main(scenario, hosts=52, control_config={"host-lost-after": "5s"})
