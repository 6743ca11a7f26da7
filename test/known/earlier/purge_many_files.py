"""Purging a tenth of a dataset grows faster than the dataset: each batch of 1,000 rewrites pages all over the tree and walks all of it."""

import hashlib
import json
import os
import time

from rig import SMALL, Cluster, RigError, main

UPLOAD = """
import hashlib
for a in range(0, int(sys.argv[2]), 5000):
    api.preupload_lfs_files(sys.argv[1], [CommitOperationAdd(f"{i}.bin", hashlib.sha256(b"%d" % i).digest() * 5) for i in range(a, a + 5000)])
"""


def post(c, path, body, **how):
    status, answer = c.http(path, body, timeout=240, **how)
    if not 200 <= status < 300:
        raise RigError(f"{path} gave {status}: {answer[:300]}")


def fill(c, repo, n):
    """Uploads n files with the stock client, and commits them over plain HTTP."""
    c.python(UPLOAD, repo, str(n), timeout=720, home="uploader")
    for a in range(0, n, 10000):
        lines = [{"key": "header", "value": {"summary": "a step"}}]
        for i in range(a, a + 10000):
            oid = hashlib.sha256(hashlib.sha256(b"%d" % i).digest() * 5).hexdigest()
            lines.append({"key": "lfsFile", "value": {"path": f"{i // 1000}/{i}.png", "algo": "sha256", "oid": oid, "size": 160}})
        post(c, f"/api/models/{repo}/commit/main", "\n".join(map(json.dumps, lines)).encode(), headers={"Content-Type": "application/x-ndjson"})


def cpu_seconds(c):
    stats = [open(f"/proc/{n['pid']}/stat").read().rsplit(")", 1)[1].split() for n in c.nodes("control", "gateway")]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def purge_a_tenth(c, n):
    """Returns the CPU seconds that the hub spends on it."""
    api = c.api()
    repo = api.create_repo(f"images{n}").repo_id
    fill(c, repo, n)
    sums = [f.file_oid for f in api.list_lfs_files(repo)][: n // 10]
    time.sleep(3)
    before = cpu_seconds(c)
    for a in range(0, len(sums), 1000):  # as permanently_delete_lfs_files does
        post(c, f"/api/models/{repo}/lfs-files/batch", {"deletions": {"sha": sums[a : a + 1000], "rewriteHistory": True}})
    spent = max(cpu_seconds(c) - before, 0.01)
    assert len(api.model_info(repo).siblings) == n - n // 10 + 1
    return spent


def test(c):
    small, large = purge_a_tenth(c, 10000), purge_a_tenth(c, 100000)
    return large < 15 * small, f"purging a tenth takes {small:.2f} CPU s of 10,000 files, and {large:.1f} s ({large / small:.0f} x) of 100,000"


os.environ["GOMAXPROCS"] = "4"
main(test, Cluster(*SMALL, "--controls=1", "--gateway-memory=2GiB"))
