"""A control node that comes back with an old folder changes nothing.

Three folders are missing, `--accept-loss` runs, and the power fails before anybody leads. The three are found, so nothing is lost.
At a later power cut, a node is back on its folder from that time. With --control the power fails before the command.
"""

import contextlib
import glob
import json
import os
import shutil
import threading
import time

from rig import CONTROL, Deployment, RigError, main, until


def test(c):
    c.setup()
    controls = c.names("control")
    late = controls[4]

    def take_away(name):
        os.rename(c.dir(name), c.path(name))
        os.mkdir(c.dir(name))

    def bring_back(name):
        shutil.rmtree(c.dir(name))
        os.rename(c.path(name), c.dir(name))

    def is_private_after_a_start():
        c.start(*controls)
        c.ready(*controls, "gateway-0")
        until("a commit", lambda: c.http("/api/repos/create", {"name": f"r{time.time_ns()}"}, timeout=20)[0] == 200)
        private = json.loads(c.http("/api/models/admin/m")[1])["private"]
        c.kill(*controls)
        return private

    def log_times():
        with contextlib.suppress(FileNotFoundError):  # the node has just removed a log, which is a change too
            return [os.stat(path).st_mtime_ns for path in glob.glob(c.dir(late) + "/db/*.log")]

    c.push("admin/m", "notes.txt", b"hello")
    time.sleep(1)
    c.stop(*controls)
    for name in controls[:3]:
        take_away(name)
    c.start(*controls)
    until("the wait", lambda: "--accept-loss" in c.granary("control", "status", check=False).out, 60)
    command = threading.Thread(target=lambda: CONTROL or c.granary("control", "replace", controls[0], "--accept-loss", check=False))
    before = log_times()
    command.start()
    while command.is_alive() and log_times() == before:
        time.sleep(0.0002)
    c.kill(*controls)
    command.join()
    for name in controls[:3]:
        bring_back(name)
    take_away(late)
    c.empty(controls[3])
    if is_private_after_a_start() or is_private_after_a_start():
        return True, "the race was missed: the loss took effect"
    bring_back(late)
    try:
        private = is_private_after_a_start()
    except RigError:
        said = c.granary("control", "status", check=False).out
        if "that this cluster does not have" not in said and "different catalogs" not in said:
            raise
        return True, "the race was missed: the folder had begun another history"
    return not private, f"with the old folder back, the repository is {'private' if private else 'public'}"


main(test, Deployment(hosts=1))
