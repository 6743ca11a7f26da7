"""A commit by huggingface_hub must not rest on hosts that went down after its file was sent.

One job sends a file, and a second job of its user commits that first. Ten of the 30 hosts and one of the three stagers die, and the hub
knows it. The first job's commit must then wait, or leave a file that survives 11 more hosts. With --control the stager stays up."""

import os
import threading

from rig import CONTROL, Deployment, Missed, finish, main, may_miss, python, until
from rig.calls import Caller, large
from rig.proxies import client_proxy


def test(c):
    c.setup()
    data, held, go = os.urandom(2 << 20), threading.Event(), threading.Event()
    c.api().create_repo("admin/m")

    def before(_, path):
        if "/commit/" in path:
            held.set()
            go.wait()

    code = "api.upload_file(repo_id='admin/m', path_in_repo='first.bin', path_or_fileobj=sys.argv[1] + '/first.bin')"
    job = c.spawn(python(code, c.folder("job", {"first.bin": data})), endpoint=client_proxy(c.endpoint, before))
    until("the first job's commit", held.is_set)
    c.placed()
    Caller(c).commit("admin/m", [large("second.bin", data)])
    hosts = c.names("host")
    dead = hosts[:10] + ([] if CONTROL else c.names("stager")[:1])
    c.kill(*dead)
    until("the hub to know", lambda: all(n["state"] == "down" for n in c.status()["nodes"] if n["name"] in dead))
    go.set()
    status, out = finish(job, 40)
    if status != 0:
        raise Missed("the commit waited or failed: " + out[-300:])
    c.pushed["admin/m", "first.bin"] = data
    reach = [b["within_reach"] for b in c.bundles("admin/m", "first.bin")]
    c.kill(*hosts[10:21])
    c.drop_caches()
    bad = c.unreadable()
    return not bad, f"within reach when the commit returned: {reach}; unreadable after 11 more hosts: {bad}"


main(may_miss(test), Deployment(hosts=30))
