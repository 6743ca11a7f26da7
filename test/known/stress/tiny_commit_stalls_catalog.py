"""A commit of a few bytes stops the catalog, and so every user's reads and commits, for over 15 s of processor time.

The repository has 49,000 large files under a long folder name made of asterisks. The commit replaces .gitattributes.
With --control, the folder is called data.
"""

import os
import threading
import time

from rig import CONTROL, RigError, cluster, cpu, main

FEW_SECONDS = 8


def run():
    with cluster("--controls=3") as hub:
        bob = hub.user("bob")
        hub.create("admin/m")
        hub.create("bob/m", token=bob)
        folder, file = ("data/" if CONTROL else ("*" * 245 + "/") * 4), hub.lfs("admin/m", "x", b"x")["value"]
        for k in range(7):
            lines = [{"key": "lfsFile", "value": {**file, "path": f"{folder}{k}_{i}.w"}} for i in range(7000)]
            status = hub.commit("admin/m", lines=lines)[0]
            if status == 400:
                return True, "such paths are refused"
            elif status != 200:
                raise RigError(f"a commit got {status}")
        time.sleep(4)
        worst, done = {"commit": 0, "read": 0}, threading.Event()

        def bystander(what, request):
            while not done.wait(0.1):
                began = time.time()
                request()
                worst[what] = max(worst[what], time.time() - began)

        threads = [
            threading.Thread(target=bystander, args=a)
            for a in (
                ("commit", lambda: hub.commit("bob/m", {"a": os.urandom(8)}, token=bob)),
                ("read", lambda: hub.call("GET", "/bob/m/resolve/main/.gitattributes", token=bob)),
            )
        ]
        for t in threads:
            t.start()
        before = [cpu(n) for n in hub.nodes("control")]
        status = hub.commit("admin/m", {".gitattributes": b"# none\n"})[0]
        done.set()
        for t in threads:
            t.join()
        used = max(cpu(n) - b for n, b in zip(hub.nodes("control"), before))
        return max(worst.values()) < FEW_SECONDS, (
            f"a commit of 7 bytes ({status}) took {used:.1f} s of a control node's processor; "
            f"another user's commit waited {worst['commit']:.1f} s, and a read {worst['read']:.1f} s"
        )


main(run)
