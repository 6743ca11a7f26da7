"""An upload never waits for the slowest host. Eleven of a base's hosts are down, 30 hosts are up, and one of those is slow. `granary push`
then waits 10 s for that one host to take a shard of the base, although it could have been staged at once. --control slows no host."""

from rig import CONTROL, Cluster, main, may_miss, until
from rig.nodes import kill, states
from rig.trainers import Trainer


def test(c):
    t = Trainer(c, "admin/m", 24 << 20)
    usual = t.next().took
    holders = c.holders(t.repo, "m0.safetensors")
    kill(c, *holders[:11])
    until("the hosts to be down", lambda: list(states(c).values()).count("down") == 11)
    if not CONTROL:
        c.sim("set", next(h for h in c.names("host") if h not in holders), "--bandwidth=20kB")
    took = t.next().took
    return took <= 2 * usual + 6, f"the step took {took:.1f} s, and the first, plain push {usual:.1f} s"


main(may_miss(test), Cluster("--gateways=1", "--hosts=41", "--host-lost-after=1h"))
