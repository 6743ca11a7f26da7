"""Preuploads to 64 branches of a repository of fragmented files leave a gateway with --memory 1GiB at about 2 GiB, for good.

The repository has 400 files of 4,000 terms each, as sparse files of 500 MiB have. One preupload is sent for each branch,
one after another. With --control, the same 64 preuploads all go to main.
"""

import hashlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, RigError, cluster, main, mib

FILES, BRANCHES = 400, 64
BLOCK = random.Random(1).randbytes(8192 - 64) + hashlib.sha512(b"52694").digest()  # the chunker cuts after these 64 bytes
BODY = BLOCK * 4000


def run():
    with cluster("--gateway-memory=1GiB") as hub:
        gateway, start = hub.nodes("gateway")[0], hashlib.sha256(BODY)
        hub.create("admin/m")

        def upload(i):
            tail, sha = b"%d" % i, start.copy()
            sha.update(tail)
            file = {"oid": sha.hexdigest(), "size": len(BODY) + len(tail)}
            batch = hub.must("POST", "/admin/m.git/info/lfs/objects/batch", {"operation": "upload", "objects": [file]})
            hub.must("PUT", batch["objects"][0]["actions"]["upload"]["href"], iter([BODY, tail]), headers={"Content-Length": str(file["size"])})
            return {"key": "lfsFile", "value": {"path": f"{i}.bin", **file}}

        with ThreadPoolExecutor(2) as pool:
            if hub.commit("admin/m", lines=list(pool.map(upload, range(FILES))))[0] != 200:
                raise RigError("the commit failed")
        before = mib(gateway)
        for i in range(BRANCHES):
            hub.must("POST", f"/api/models/admin/m/branch/run{i}", {})
        for i in range(BRANCHES):
            hub.must(
                "POST",
                "/api/models/admin/m/preupload/" + ("main" if CONTROL else f"run{i}"),
                {"files": [{"path": "new.bin", "size": 5 << 20, "sample": ""}]},
            )
            time.sleep(0.8)
            if mib(gateway) > 2048:
                break
        time.sleep(15)
        peak = mib(gateway)
        return 0 < peak <= 1024 + 330, (
            f"{i + 1} preuploads, one at a time, took a gateway with --memory 1GiB from a peak of {before} to {peak} MiB; "
            f"idle, it has {mib(gateway, 'VmRSS')} MiB"
        )


main(run)
