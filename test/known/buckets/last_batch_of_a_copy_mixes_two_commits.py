"""`hf cp` to a bucket must not save the large files of one commit and a small file of the next.

With 1,000 large files, the only small one comes in a batch of its own, like a plain upload. With --control there are 999."""

import threading

from rig import CONTROL, SMALL, Cluster, main
from rig.proxies import client_proxy


def test(c):
    api, once = c.api(), threading.Lock()
    api.create_repo("admin/m")
    api.create_bucket("admin/b")
    c.commit("admin/m", {f"{i}.bin": b"\0old" for i in range(999 if CONTROL else 1000)} | {"state.json": b"1"})

    def before(_, path):
        if path.endswith("/state.json") and once.acquire(blocking=False):
            c.commit("admin/m", {"0.bin": b"\0new", "state.json": b"2"})

    r = c.hf("cp", "hf://admin/m/", "hf://buckets/admin/b/", endpoint=client_proxy(c.endpoint, before=before), check=False)
    return "the source changed" in r.out, f"the copy exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*SMALL))
