"""The Rust client asks for a bucket's top folder alone by leaving `recursive` out. It gets every file of the bucket, and no folder.
With --control the Python client asks."""

from rig import CONTROL, LEAST, Cluster, main
from rig.hub import VENVS


def test(c):
    c.api().create_bucket("admin/runs")
    c.api().batch_bucket_files("admin/runs", add=[(b"1", "step-1/a.txt"), (b"2", "step-2/a.txt"), (b"3", "log.txt")])
    if CONTROL:
        got = [entry.path for entry in c.api().list_bucket_tree("admin/runs", recursive=False)]
    else:
        got = c.run([VENVS + "/rust/bin/rust-client", "bucket-ls", "admin/runs"]).stdout.split()
    return sorted(got) == ["log.txt", "step-1", "step-2"], f"the top folder has {got}"


main(test, Cluster(*LEAST, "--hosts=0"))
