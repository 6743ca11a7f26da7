"""Purging a tenth of a dataset grows faster than the dataset: each batch of 1,000 rewrites pages all over the tree and walks all of it."""

import time

from rig_catalog import Hub, blob, verdict

with Hub() as h:
    cost = {}
    for n in (10000, 100000):
        repo = f"admin/images{n}"
        h.create(repo)
        h.upload(repo, n)
        for a in range(0, n, 10000):
            h.commit(repo, large={f"{i // 1000}/{i}.png": blob(i) for i in range(a, a + 10000)})
        sums = [f["fileOid"] for f in h.pages(f"/api/models/{repo}/lfs-files")][: n // 10]

        def purge():  # as permanently_delete_lfs_files does
            for a in range(0, len(sums), 1000):
                h.http(f"/api/models/{repo}/lfs-files/batch", {"deletions": {"sha": sums[a : a + 1000], "rewriteHistory": True}})

        time.sleep(3)
        cost[n] = h.cpu(purge)
        assert len(h.http(f"/api/models/{repo}")["siblings"]) == n - n // 10 + 1
verdict(
    cost[100000] < 15 * cost[10000],
    f"purging a tenth takes {cost[10000]:.2f} CPU s of 10,000 files, and {cost[100000]:.1f} s ({cost[100000] / cost[10000]:.0f} x) of 100,000",
)
