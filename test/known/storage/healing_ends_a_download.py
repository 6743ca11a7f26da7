"""A download that waits for lost hosts fails for good once an upload has made its file readable again.

Two clients have their download URLs. One has read nothing, and the other its first byte. The hosts go. Each file is uploaded again
beside another, so it gets other bundles, and new downloads work. The first client must then get its bytes, and the second no final
error. With --control the hosts return instead."""

import json
import os
import shutil

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until, wait
from rig.nodes import kill, node_dir


def test(c):
    def begin(repo, size):
        """Uploads a file, and returns a function that asks its download URL for a range, and gives the status."""
        c.push(repo, "w.h5", size=size)
        c.holders(repo, "w.h5")
        xet_hash = json.loads(c.http(f"/api/models/{repo}/paths-info/main", {"paths": ["w.h5"]})[1])[0]["xetHash"]
        access = json.loads(c.http(f"/api/models/{repo}/xet-read-token/main")[1])
        plan = json.loads(c.http("/v1/reconstructions/" + xet_hash, token=access["accessToken"], endpoint=access["casUrl"])[1])
        fetch = next(iter(plan["fetch_info"].values()))[0]
        return lambda start, end=fetch["url_range"]["end"]: c.http("", endpoint=fetch["url"], headers={"Range": f"bytes={start}-{end}"}, timeout=20)[
            0
        ]

    fresh, resumed, stagers = begin("admin/a", 3 << 20), begin("admin/b", 30 << 20), c.names("stager")
    c.sim("drop-caches")
    if resumed(0, 0) != 206:
        raise RigError("the URL does not work")
    gone = c.names("host")[:24]
    kill(c, *gone, *stagers)
    for name in stagers:
        shutil.rmtree(node_dir(c, name) + "/kept", ignore_errors=True)
    c.sim("start", *stagers)
    until("the hub to know", lambda: c.status()["bundles"]["lost"], 60, 1)
    if CONTROL:
        c.sim("start", *gone)
    else:
        for (repo, name), data in c.pushed.items():
            c.hf("upload", repo, c.folder("again", {name: data, "a.h5": os.urandom(1 << 20)}))
    until("new downloads to work", lambda: not c.unreadable(), 40)
    wait(lambda: fresh(0) == 206, 20, 2)
    first, second = fresh(0), resumed(20 << 20)
    return first == 206 and second in (206, 503), f"new downloads work; the waiting one gets {first}, and the one that resumes gets {second}"


main(may_miss(test), Cluster(*LEAST))
