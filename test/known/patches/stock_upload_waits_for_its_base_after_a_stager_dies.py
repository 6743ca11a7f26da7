"""A stock client never waits for a base. The hosts are slow, which costs `hf upload` nothing, until the stager that keeps the base dies
between a bundle and its manifest. The hub has thrown the sent bytes away, and must now fetch the whole base from the hosts to hash them.
Running the upload again sends every byte again, and waits again. --control kills another stager at the same moment."""

from rig import CONTROL, Cluster, Missed, main, may_miss, say
from rig.proxies import client_proxy
from rig.stored import kept_base
from rig.trainers import Trainer


def test(c):
    t = Trainer(c, "admin/m", 32 << 20)
    t.next("hf")
    c.placed()
    keeper, _ = kept_base(c, t)
    c.sim("set", "host", "--bandwidth=10kB")
    usual = t.next("hf").took
    say(f"with slow hosts a step takes {usual:.1f} s; stored as a patch: {t.is_patched()}")
    victims = [next(s for s in c.names("stager") if (s != keeper) == CONTROL)]

    def after(_, path):
        if "/xorbs/" in path and victims:
            c.kill(victims.pop())
        return True

    runs = [t.next("hf", check=False, timeout=usual + 40, endpoint=client_proxy(c.endpoint, after=after))]
    if victims:
        raise Missed("no bundle was seen: " + runs[0].out[-300:])
    if runs[0].returncode:
        runs.append(t.send("hf", check=False, timeout=usual + 25))
    said = [f"exit {r.returncode} after {r.took:.0f} s ({r.out[-60:] if r.returncode else 'committed'})" for r in runs]
    return runs[0].returncode == 0, "; run again: ".join(said)


main(may_miss(test), Cluster("--gateways=1"))
