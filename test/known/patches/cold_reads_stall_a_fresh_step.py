"""docs/limits.md: one user cannot stall the hub for the others.
A gateway rebuilds patched files within one pool of memory, which a read holds while it waits for hosts. So downloads of old patched versions
from slow hosts hold up that of a step which was just pushed, and needs no host. --control downloads the old plain versions instead, as slowly."""

import threading
import time

from rig import CONTROL, SMALL, Cluster, main, may_miss, weights
from rig.stored import keeper

REPOS = 4


def test(c):
    def push(repo, step, data):
        file = weights.safetensors(data)
        return c.granary("push", repo, c.folder(f"{repo}-{step}", {"model.safetensors": file})).stdout.strip(), file

    old = []
    for i in range(REPOS):
        repo, data = f"admin/old{i}", weights.first(48 << 20, i)
        commits = [push(repo, 0, data)[0]]
        keeper(c, repo, "model.safetensors")
        commits.append(push(repo, 1, weights.trained(data, 1, 0.002))[0])
        old.append((repo, commits[0 if CONTROL else 1]))
    c.sim("drop-caches")
    data = weights.first(16 << 20, 99)
    push("admin/new", 0, data)
    keeper(c, "admin/new", "model.safetensors")

    def download(step):
        commit, file = push("admin/new", step, weights.trained(data, step, 0.002))
        began = time.time()
        if c.get("admin/new", "model.safetensors", commit) != (200, file):
            return 90
        return time.time() - began

    c.sim("set", "host", "--bandwidth=50kB")
    alone = download(1)
    for repo, commit in old:
        threading.Thread(target=c.get, args=(repo, "model.safetensors", commit), daemon=True).start()
    time.sleep(3)
    beside = download(2)
    return beside < alone + 5, f"the download of a new step of 16 MiB took {alone:.1f} s, and {beside:.1f} s beside {REPOS} downloads from slow hosts"


main(may_miss(test), Cluster(*SMALL))
