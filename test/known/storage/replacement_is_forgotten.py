"""`control replace` with no leader exits 0, and the nodes forget it if they restart before their election.

The hub then goes on waiting for the machine that is gone. Right: it elects a leader once the other four run.
--control leaves out the restart.
"""

import os

import rig


def test(c):
    c.start("--hosts", "0")
    c.env["GRANARY_KEY"] = os.path.join(c.dir, "cluster.key")
    status = lambda: c.granary("control", "status", check=False)

    def restart(stopped, started):
        c.kill(*stopped)
        rig.wait(lambda: not any(os.path.exists(f"/proc/{c.nodes[name]['pid']}") for name in stopped), 60)
        c.sim("start", *started)
        if not rig.wait(lambda: status().stdout.count("waiting") >= len(started), 120):
            raise RuntimeError("the nodes do not wait for an election: " + status().stdout)

    controls = c.names("control")
    restart(controls, controls[:3])
    c.granary("control", "replace", "control-4")
    if not rig.CONTROL:
        restart(controls[:3], controls[:3])
    c.sim("start", "control-3")
    rig.wait(lambda: status().returncode == 0 or "no answer from control-4." in status().stdout, 120)
    if rig.wait(lambda: status().returncode == 0, 20):
        return True, "the four elected a leader"
    return False, "`control replace control-4` exited 0, and the hub still waits: " + status().stdout.splitlines()[-1][:200]


rig.main(test)
