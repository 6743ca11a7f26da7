"""Spares replace slow nodes. Each of five stagers in turn has a link of 300 kB/s, first the one that keeps the base.
No `hf upload` should wait for it. --control slows none."""

import time

from rig import CONTROL, Cluster, RigError, main, may_miss
from rig.stored import kept_base
from rig.trainers import Trainer


def test(c):
    t = Trainer(c, "admin/m", 24 << 20)
    t.next("hf")
    c.placed()
    usual = t.next("hf").took
    c.placed()
    keeper, _ = kept_base(c, t)
    times, failed = [], 0
    for slow in sorted(c.names("stager"), key=lambda name: name != keeper):
        if not CONTROL:
            c.sim("set", slow, "--bandwidth=300kB")
        time.sleep(2)
        r = t.next("hf", check=False, timeout=usual + 35)
        times.append(round(r.took, 1))
        failed += r.returncode != 0
        c.sim("reset", slow)
        if r.returncode == 0 and c.get(t.repo, "m0.safetensors") != (200, t.files["m0.safetensors"]):
            raise RigError("the step does not download")
        c.placed()
    said = f"`hf upload` took {times} s beside one slow stager, and {usual:.1f} s before; {failed} failed or were stopped"
    return not failed and max(times) <= usual + 20, said


main(may_miss(test), Cluster("--gateways=1"))
