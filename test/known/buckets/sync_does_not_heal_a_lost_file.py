"""docs/repair-and-cleanup.md says to upload a lost file again, and that the hub offers no client a file that it cannot read.
A bucket's file and a repository's file lose 21 shards. The commands that uploaded them are run again, and both files should then
download. --control loses 20."""

import os
import shutil

from rig import CONTROL, SMALL, Cluster, RigError, main, until, wait


def test(c):
    in_bucket, in_repo = os.urandom(2 << 20), os.urandom(2 << 20)
    sync = ("sync", c.folder("a", {"w.bin": in_bucket}), "hf://buckets/admin/runs/step-1")
    upload = ("upload", "admin/m", c.folder("b", {"w.bin": in_repo}), ".")
    c.hf("buckets", "create", "admin/runs")
    c.hf(*sync)
    c.hf(*upload)
    c.placed()

    lost = c.nodes("host")[: 20 if CONTROL else 21]
    names = [n["name"] for n in lost]
    c.kill(*names)
    until("the hosts to end", lambda: not any(os.path.exists(f"/proc/{n['pid']}") for n in lost))
    for n in lost:
        shutil.rmtree(n["dir"])
    until("the hosts to show as down", lambda: all(n["state"] in ("down", "lost") for n in c.status()["nodes"] if n["name"] in names))
    c.sim("drop-caches")
    c.sim("start", *names)
    if not CONTROL:
        until("fsck to find the loss", lambda: "2 lost" in c.granary("fsck", check=False).out)

    c.hf(*upload)
    if c.get("admin/m", "w.bin") != (200, in_repo):
        raise RigError("the repository's file was not healed")
    again = c.hf(*sync, check=False)
    whole = wait(lambda: c.http("/buckets/admin/runs/resolve/step-1/w.bin", timeout=20) == (200, in_bucket), 10)
    return whole or again.returncode != 0, f"`hf sync` exited {again.returncode} ({again.out[-16:]}), and the file downloads: {whole}"


main(test, Cluster(*SMALL))
