"""docs/limits.md: a path has 1,024 bytes, and a request past a limit is refused. A request for patches' plans takes paths of any length,
and compares them once for each tensor, with no regard for its deadline of 30 s. A reader sends three and hangs up, and the gateway goes on
spending three quarters of its cores on them for minutes. --control sends ordinary paths."""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, main, weights
from rig.nodes import cpu_seconds

TENSORS, SLASHES = 100_000, 10 if CONTROL else 500_000


def test(c):
    sums = []
    for seed in 1, 2:
        file = weights.safetensors(weights.first(2 << 20, seed), TENSORS)
        c.push("admin/m", f"{seed}.dat", file)
        sums.append(hashlib.sha256(file).hexdigest())

    def ask(i):
        path = str(i) + "/" * SLASHES
        body = {"wanted": [{"sha256": sums[1], "path": path}], "held": [{"sha256": sums[0], "path": path, "layout": "other"}]}
        return c.http("/api/pull/model/admin/m/plans", body, timeout=10)[0]

    statuses, gateway = list(ThreadPoolExecutor(3).map(ask, range(3))), c.pid(c.names("gateway")[0])
    time.sleep(50)
    before = cpu_seconds(gateway)
    time.sleep(10)
    cores = (cpu_seconds(gateway) - before) / 10
    return (
        cores < 0.3,
        f"a minute after the last request had ended or been given up (statuses {statuses}), the gateway was using {cores:.1f} cores, and had used {before:.0f} s of CPU",
    )


main(test, Cluster("--stagers=3", "--gateways=1", "--gateway-memory=8GiB"))
