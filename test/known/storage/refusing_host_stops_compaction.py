"""One host of exactly 30 that breaks off long reads keeps a purged file's bytes on the hosts, since compaction fails pass after pass.

The manual promises four graces and four passes, and this allows twelve. With --control all hosts are sound."""

import os
import time

from rig import CONTROL, Deployment, Missed, main
from rig.proxies import BREAK

MB, PASSES = 1 << 20, 12


def test(c):
    refusing = []
    c.faults["host"] = lambda name, request, _, answered: (
        BREAK if name in refusing and request.startswith(b"GET /v1/pieces/") and answered > 30000 else None
    )
    c.setup()
    api = c.api()
    repo = api.create_repo("admin/m").repo_id
    c.commit(repo, {"stays.h5": os.urandom(2 * MB), "secret.h5": os.urandom(6 * MB)})
    c.holders(repo, "stays.h5")
    if c.bundles(repo, "stays.h5")[0]["hash"] != c.bundles(repo, "secret.h5")[0]["hash"]:
        raise Missed("the files share no bundle")
    if not CONTROL:
        refusing += c.names("host")[:1]
    api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.filename == "secret.h5"])
    for passes in range(1, PASSES + 1):
        said = c.granary("gc", check=False, timeout=15).out
        if c.status()["unique_bytes"] < 3 * MB:
            return True, f"the bundle was compacted in pass {passes}"
        time.sleep(1.5)
    return False, f"after {PASSES} passes, each a grace apart, the hub still stores {c.status()['unique_bytes']} bytes: {said[-250:]}"


main(test, Deployment(hosts=30, config={"control": {"gc-grace": "1s"}}))
