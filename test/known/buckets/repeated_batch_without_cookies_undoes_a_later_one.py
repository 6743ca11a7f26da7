"""The Rust client saves a file in a bucket, and a proxy loses the answer. A colleague replaces the file before the client sends its
batch again. The colleague's file must stay. With --control the answer is only late."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss
from rig.hub import VENVS
from rig.proxies import client_proxy


def test(c):
    c.granary("org", "add", "lab")
    ann, bob, batches = c.user("ann", "lab"), c.api(c.user("bob", "lab")), []
    bob.create_bucket("lab/runs")

    def after(_, path):
        if not path.endswith("/batch") or batches or not list(bob.list_bucket_tree("lab/runs")):
            return True
        bob.batch_bucket_files("lab/runs", add=[(b"Bob's, the later", "last.ckpt")])
        batches.append(path)
        return CONTROL

    put = [VENVS + "/rust/bin/rust-client", "bucket-put", "lab/runs", c.folder("ann", {"file": b"Ann's"}) + "/file", "last.ckpt"]
    r = c.run(put, token=ann, endpoint=client_proxy(c.endpoint, after=after), check=False)
    if not batches:
        raise RigError("no batch landed: " + r.out[-300:])
    bob.download_bucket_files("lab/runs", [("last.ckpt", c.path("got"))])
    got = open(c.path("got")).read()
    return got != "Ann's", f"Ann's one call exited {r.returncode}, and the file is {got}"


main(may_miss(test), Cluster(*LEAST))
