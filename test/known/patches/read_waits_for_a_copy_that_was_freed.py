"""A gateway's link to one stager of five is cut, and that stager keeps no base. Every pack has two other copies, and a moment later
30 shards, so no step should notice. But some steps stand still for 20 s. --control cuts no link."""

import time

from rig import CONTROL, Cluster, main, may_miss, say
from rig.stored import kept_base
from rig.trainers import Trainer

STEPS, TOO_LONG = 60, 15


def test(c):
    t = Trainer(c, "admin/m", 4 << 20)
    t.next()
    c.placed()
    cut, times = None, []
    for _ in range(STEPS):
        keeper, _ = kept_base(c, t)
        if cut in (None, keeper) and not CONTROL:
            cut = next(s for s in c.names("stager") if s != keeper)
            c.sim("heal")
            c.sim("partition", cut, "--from=gateway")
            time.sleep(3)
        t.save(share=0.004)
        times.append(round(t.send().took, 1))
        if sum(took > TOO_LONG for took in times) == 2:
            break
    say("seconds for each step:", times)
    slow = [took for took in times if took > TOO_LONG]
    return len(slow) < 2, f"{len(slow)} of {len(times)} steps took over {TOO_LONG} s {slow}, and the quickest {min(times)} s"


main(may_miss(test), Cluster("--gateways=1"))
