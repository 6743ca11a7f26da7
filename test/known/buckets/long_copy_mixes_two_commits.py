"""`hf cp` to a bucket must not save the large files of one commit and a small file of the next.

The client sends all copies before the uploads. With 1,001 large files, the only small one thus comes alone, after a batch that is
not full. With --control there are 1,000."""

import threading

from rig import CONTROL, LEAST, Cluster, Missed, RigError, main, may_miss
from rig.proxies import client_proxy


def test(c):
    api, once = c.api(), threading.Lock()
    api.create_repo("admin/m")
    api.create_bucket("admin/b")
    c.commit("admin/m", {f"{i}.bin": b"\0old" for i in range(1000 if CONTROL else 1001)} | {"state.json": b"old"})

    def before(_, path):
        if path.endswith("/state.json") and once.acquire(blocking=False):
            c.commit("admin/m", {"0.bin": b"\0new", "state.json": b"new"})

    r = c.hf("cp", "hf://admin/m/", "hf://buckets/admin/b/", endpoint=client_proxy(c.endpoint, before=before), check=False)
    if not once.locked():
        raise Missed("the copy did not fetch the small file: " + r.out[-300:])
    if "the source changed" in r.out:
        return True, "the copy was refused"
    if r.returncode:
        raise RigError("the copy failed: " + r.out[-300:])
    large, small = (c.http("/buckets/admin/b/resolve/" + path)[1] for path in ("0.bin", "state.json"))
    return large[1:] == small, f"the copy exited 0, and the bucket has {large} and {small}"


main(may_miss(test), Cluster(*LEAST))
