"""A release of weights that are in no cache must not wait for slow hosts. With --control it has been prepared while they were quick."""

from rig import CONTROL, LEAST, Cluster, main, may_miss, weights
from rig.calls import timed
from rig.followers import release
from rig.stored import sent_by_hosts

LATENCY = 5


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    first, second = (c.commit(repo, {"model.safetensors": weights.tensors()}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    c.placed()
    c.sim("drop-caches")
    if CONTROL:
        release(c, repo, "prod", second, "--prepare", check=True)
    c.sim("set", "host", f"--latency={LATENCY}s")
    before = sent_by_hosts(c)
    r, took = timed(lambda: release(c, repo, "prod", second))
    sent = sent_by_hosts(c) - before
    right = r.returncode == 0 and (took < LATENCY or not sent)
    return right, f"the release exited {r.returncode} after {took:.1f} s, and the hosts, which answer {LATENCY} s late, sent {sent} bytes"


main(may_miss(test), Cluster(*LEAST))
