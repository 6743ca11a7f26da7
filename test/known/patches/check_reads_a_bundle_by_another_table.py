"""Nothing is damaged, so no node should report damage. A stager that has just rebuilt a pushed patch hashes the file by the patch's chunk
table, even if the hub had that bundle already, compressed. It then takes sound copies and shards for corrupt, and deploy/alerts.yml tells the
operator to test its memory. --control leaves out the other user's earlier copy of the bundle."""

import time

from rig import CONTROL, SMALL, Cluster, main, weights
from rig.nodes import metric

MIB = 1 << 20


def test(c):
    def push(repo, name, data, repeats, **how):
        """Tied layers repeat some chunks, so files with other numbers of them have the same bundle."""
        file, began = data[:MIB] + data[MIB : 3 * MIB] * repeats + data[3 * MIB :], time.time()
        c.granary("push", repo, c.folder(name, {"model.bin": file}), home=repo.replace("/", "-"), **how)
        return time.time() - began

    bob, runs = c.user("bob"), range(16)  # In a third of the runs, one stager keeps both the base and the bundle.
    bases = [weights.first(8 * MIB, i) for i in runs]
    steps = [weights.trained(base, 1) for base in bases]
    for i in [] if CONTROL else runs:
        c.api().create_repo(f"admin/m{i}", private=True)
        push(f"admin/m{i}", f"other-{i}", steps[i], 2)
    c.placed()
    c.sim("drop-caches")
    slowest = 0
    for i in runs:
        push(f"bob/m{i}", f"base-{i}", bases[i], 3, token=bob)
        slowest = max(slowest, push(f"bob/m{i}", f"step-{i}", steps[i], 3, token=bob))
        wrong, bad = (metric(c, c.names("stager"), name) for name in ("granary_wrong_rebuilds_total", "granary_check_bad_copies_total"))
        if wrong + bad:
            break
    return (
        not wrong + bad,
        f"with no damage anywhere, granary_wrong_rebuilds_total is {wrong:.0f} and granary_check_bad_copies_total {bad:.0f}; the slowest step of 12 MiB took {slowest:.1f} s",
    )


main(test, Cluster(*SMALL))
