"""Stock uploads in quick succession store one version whole while their base is read from slow hosts.

Four versions that differ by 2% each should take little more than one. With --control each is placed before the next."""

from rig import CONTROL, LEAST, Cluster, main, wait
from rig.weights import Weights


def test(c):
    repo, name, weights = "admin/m", "model.safetensors", Weights(24 << 20)
    c.push(repo, name, weights.file())
    c.holders(repo, name)
    one, versions = c.status()["unique_bytes"], [weights.step().file() for _ in range(3)]
    c.sim("drop-caches")
    c.sim("set", "host", "--bandwidth=150kB")
    for data in versions:
        c.push(repo, name, data)
        if CONTROL:
            c.placed()
    c.sim("reset", "host")
    c.placed()
    small = wait(lambda: c.granary("gc") and c.status()["unique_bytes"] < 1.3 * one, 30, 3)
    return small and not c.unreadable(), f"four versions take {c.status()['unique_bytes'] / one:.2f} times the first, also after cleanup and recoding"


main(test, Cluster(*LEAST))
