"""A version is committed while the hosts are slow, and the control disk is copied. The version then becomes a patch, and the hosts lose
its note, as they do when they are replaced over time. After a start from the copy, which has the commit, the file must download.

With --control the note stays."""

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

    def notes():
        return [path for host in c.nodes("host") for path in glob.glob(host["dir"] + "/pieces-v1/*/c*-*-*")]

    if not is_patched(c, *FILE) or not wait(notes, 10):
        raise Missed("the version did not become a patch with a note")
    wait(lambda: len(notes()) == 30, 3)
    c.sim("drop-caches")
    kill(c, control)
    for path in [] if CONTROL else notes():
        os.remove(path)
    shutil.rmtree(node_dir(c, control))
    shutil.copytree(c.path("copy"), node_dir(c, control))
    c.sim("start", control)
    until("the hub to answer", lambda: c.granary("fsck", check=False).returncode in (0, 1) and c.http("/api/models/admin/m")[0] == 200)
    if CONTROL:
        until("the file to download", lambda: not c.unreadable())
    bad = c.unreadable(timeout=90 if CONTROL else 6)
    return not bad, f"the hub has the commit, and the hosts have every shard; unreadable: {bad}"


main(may_miss(test), Cluster(*LEAST))
