"""Known issue: a commit of another client than the stock one can rest on hosts that went down after its file was sent.

One job uploads a file by LFS. A second job of the same user commits that file first, and sends nothing. Ten hosts die, and the hub knows it.
The first job's commit must then wait for a top-up, so that the file survives 20 more hosts. --control leaves out the second job."""

import hashlib
import json
import os
import time
from urllib.parse import urlsplit

from rig import CONTROL, Deployment, RigError, main, until


def ask(c, path, body, **how):
    status, said = c.http(path, body, **how)
    if status != 200:
        raise RigError(f"{path} got {status} {said}")
    return said


def commit(c, path, file):
    lines = [{"key": "header", "value": {"summary": path}}, {"key": "lfsFile", "value": {"path": path, "algo": "sha256", **file}}]
    ask(c, "/api/models/admin/m/commit/main", "\n".join(map(json.dumps, lines)).encode(), headers={"Content-Type": "application/x-ndjson"})


def test(c):
    c.setup()
    data = os.urandom(2 << 20)
    file = {"oid": hashlib.sha256(data).hexdigest(), "size": len(data)}
    c.api().create_repo("admin/m")
    batch = ask(c, "/admin/m.git/info/lfs/objects/batch", {"operation": "upload", "transfers": ["basic"], "objects": [file]})
    url = urlsplit(json.loads(batch)["objects"][0]["actions"]["upload"]["href"])
    ask(c, f"{url.path}?{url.query}", data, method="PUT")
    c.placed()
    if not CONTROL:
        commit(c, "second.bin", file)
    hosts = c.names("host")
    c.kill(*hosts[:10])
    until("the hub to know", lambda: all(n["state"] == "down" for n in c.status()["nodes"] if n["name"] in hosts[:10]))
    time.sleep(3)
    commit(c, "first.bin", file)
    c.pushed["admin/m", "first.bin"] = data
    reach = [b["within_reach"] for b in c.bundles("admin/m", "first.bin")]
    c.kill(*hosts[10:21])
    c.drop_caches()
    bad = c.unreadable()
    return not bad, f"within reach when the commit returned: {reach}; unreadable after 11 more hosts: {bad}"


main(test, Deployment(hosts=30))
