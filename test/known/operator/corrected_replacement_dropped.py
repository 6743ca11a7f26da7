"""With no leader (one machine dead, others paused), the operator replaces the dead node with a mistyped address, sees it in `control status`,
and corrects it. Both say Done. Then an ordinary election follows. Right: the seat has the corrected address.
--control  no typo.   --two  two nodes answer meanwhile, not one"""

import signal
import sys
import time

import rig
from rig import say


def scenario(c):
    c.setup()
    dead = next(n for n in c.names("control") if n != c.leader())
    c.kill(dead)
    rest = [n for n in c.names("control") if n != dead]
    for i in range(5, 6 if rig.CONTROL else 9):
        new = f"control-{int(i)}"
        c.define(new)
        leader = c.leader()
        paused = [c.procs[n] for n in sorted(rest, key=lambda n: n != leader)[: 2 if "--two" in sys.argv else 3]]
        for p in paused:
            p.send_signal(signal.SIGSTOP)
        time.sleep(3)
        if rig.CONTROL:
            c.run("control", "replace", dead, c.peer(new))
        else:
            say(c.run("control", "replace", dead, new + "=" + c.addr()).out, "/", c.run("control", "replace", new, c.peer(new)).out)
        for p in paused:
            p.send_signal(signal.SIGCONT)
        time.sleep(7)
        out = c.run("control", "status", check=False).out
        say("wanted", c.peer(new), "\n" + out)
        if c.conf[new]["listen"] not in out:
            return False, "both replacements said Done, but the seat is not at " + c.peer(new)
        dead = new
    return True, "every seat is where it should be"


rig.main(scenario, hosts=1)
