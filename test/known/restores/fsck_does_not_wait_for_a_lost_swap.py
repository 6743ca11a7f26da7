"""A version is committed while the hosts are slow, and the control disk is copied. The version then becomes a patch. After a start from
the copy, `fsck` must not call the file lost, since the hosts have its patch and note, and the hub brings it back by itself.

With --control `fsck` runs once the hub has done so."""

import glob
import os
import shutil
import signal

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until, wait, weights
from rig.nodes import kill, node_dir
from rig.stored import is_patched

FILE = "admin/m", "model.safetensors"


def is_stopped(pid):
    return all("(stopped)" in open(thread).read() for thread in glob.glob(f"/proc/{pid}/task/*/status"))


def test(c):
    (control,), (first, second) = c.names("control"), weights.versions(4 << 20, 2)
    c.push(*FILE, first)
    c.holders(*FILE)
    c.sim("drop-caches")
    c.sim("set", "host", "--latency=6s")
    c.push(*FILE, second)
    os.kill(c.pid(control), signal.SIGSTOP)
    until("the control node to stop", lambda: is_stopped(c.pid(control)))
    shutil.copytree(node_dir(c, control), c.path("copy"))
    os.kill(c.pid(control), signal.SIGCONT)
    c.sim("reset", "host")
    c.holders(*FILE)
    if not is_patched(c, *FILE) or not wait(lambda: len(glob.glob(c.dir + "/nodes/host-*/pieces-v1/*/c*-*-*")) > 20, 10):
        raise Missed("the version did not become a patch with a note")
    c.sim("drop-caches")
    kill(c, control)
    shutil.rmtree(node_dir(c, control))
    shutil.copytree(c.path("copy"), node_dir(c, control))
    c.sim("start", control)
    if CONTROL:
        until("the patch", lambda: c.granary("status", check=False).returncode == 0 and is_patched(c, *FILE), 60)
    said = until("a check", lambda: "Checked" in (out := c.granary("fsck", check=False).out) and out, 60)
    until("the file to download", lambda: not c.unreadable(), 60)
    return "LOST" not in said, f"the file downloads, and fsck had said: {said}"


main(may_miss(test), Cluster(*LEAST))
