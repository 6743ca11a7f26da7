"""The stager that keeps the base cannot reach the other stagers, so it cannot stage a pack. The gateway reaches all five.
`granary push` waits 30 s for that stager, and is often sent to it again for 30 s more. --control cuts off another stager."""

import time

from rig import CONTROL, Cluster, RigError, main, may_miss
from rig.stored import kept_base
from rig.trainers import Trainer


def test(c):
    t = Trainer(c, "admin/m", 8 << 20)
    t.next()
    c.placed()
    usual = t.next().took
    c.placed()
    keeper, _ = kept_base(c, t)
    cut = next(s for s in c.names("stager") if (s != keeper) == CONTROL)
    c.sim("partition", cut, "--from=" + ",".join(s for s in c.names("stager") if s != cut))
    time.sleep(3)
    took = t.next(timeout=150).took
    if c.get(t.repo, "m0.safetensors") != (200, t.files["m0.safetensors"]):
        raise RigError("the step does not download")
    return took <= usual + 20, f"the step took {took:.1f} s, and {usual:.1f} s before the cut; stored as a patch: {t.is_patched()}"


main(may_miss(test), Cluster("--gateways=1"))
