"""A download that waits for hosts gets a final 410 once another client has uploaded its file again, although the hosts then return.

The JavaScript client sent the file, and a reader has its download URL. Most hosts go, and `hf upload` sends the same bytes, which it
cuts into other chunks. The URL must then give its bytes, or a status that the client retries.
With --control nobody uploads the file again."""

import json
import random
import shutil

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.clients import node
from rig.nodes import kill, node_dir

UPLOAD = 'await hub.uploadFile({ ...repo, file: { path: "w.h5", content: await fs.openAsBlob(process.argv[1]) } });'


def test(c):
    repo, size, stagers = "admin/m", 16 << 20, c.names("stager")
    file = c.folder("up", {"w.h5": random.Random(1).randbytes(size)}) + "/w.h5"
    c.api().create_repo(repo)
    node(c, UPLOAD, file)
    c.holders(repo, "w.h5")
    xet_hash = json.loads(c.http(f"/api/models/{repo}/paths-info/main", {"paths": ["w.h5"]})[1])[0]["xetHash"]
    access = json.loads(c.http(f"/api/models/{repo}/xet-read-token/main")[1])

    def plan(start, end):
        how = {"token": access["accessToken"], "endpoint": access["casUrl"], "headers": {"Range": f"bytes={start}-{end}"}}
        return next(iter(json.loads(c.http("/v1/reconstructions/" + xet_hash, **how)[1])["fetch_info"].values()))[0]

    fetch = plan(8 << 20, size - 1)

    def read():
        return c.http("", endpoint=fetch["url"], headers={"Range": "bytes={start}-{end}".format(**fetch["url_range"])}, timeout=30)[0]

    c.sim("drop-caches")
    plan(0, 0)  # so that the gateway has the bundle's table, as it does during any download
    gone = c.names("host")[:24]
    kill(c, *gone, *stagers)
    for name in stagers:
        shutil.rmtree(node_dir(c, name) + "/kept", ignore_errors=True)
    c.sim("start", *stagers)
    until("the hub to know", lambda: c.status()["bundles"]["lost"], 60, 1)
    uploaded = None if CONTROL else c.hf("upload", repo, file, "w.h5", check=False).returncode
    status = read()
    if status == 0:
        raise Missed("the download got no answer")
    c.sim("start", *gone)
    until("the URL to work again", lambda: read() == 206, 60, 1)
    return status != 410, f"the second upload exited {uploaded}; the waiting download got {status}, and its URL works now that the hosts are back"


main(may_miss(test), Cluster(*LEAST))
