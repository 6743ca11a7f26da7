"""A push that sends no bytes must not hang while one host of 30 and one stager of three are down.

Another job saves the same file while this one waits for its first answer, so this one only reuses it. Then the two nodes die.
With --control the other job saves it before this one begins."""

import os
import threading

from rig import CONTROL, Deployment, RigError, finish, hf, main, may_miss, until
from rig.proxies import client_proxy


def test(c):
    c.setup()
    data, asked, release, commits = os.urandom(2 << 20), threading.Event(), threading.Event(), threading.Event()
    c.api().create_repo("admin/m")

    def before(_, path):
        if "/commit/" in path:
            commits.set()

    def after(_, path):
        if "/preupload/" in path:
            asked.set()
            release.wait()
        return True

    if CONTROL:
        c.push("admin/m", "other.bin", data)
    job = c.spawn(hf("upload", "admin/m", c.folder("up", {"own.bin": data}) + "/own.bin"), endpoint=client_proxy(c.endpoint, before, after))
    until("the preupload", asked.is_set, 30)
    if not CONTROL:
        c.push("admin/m", "other.bin", data)
    dead = [c.holders("admin/m", "other.bin")[0], c.names("stager")[0]]
    c.kill(*dead)
    until("the hub to know", lambda: all(n["state"] != "up" for n in c.status()["nodes"] if n["name"] in dead), 30)
    release.set()
    until("the commit", lambda: commits.is_set() or job.poll() is not None, 30)
    if not commits.is_set():
        raise RigError("the push sent no commit: " + finish(job)[1][-300:])
    code, said = finish(job, 20)
    return code == 0, "the commit had no answer in 20 s" if code is None else f"the push exited {code}: {said[-200:]}"


main(may_miss(test), Deployment(hosts=30))
