"""Client 0.36 uploads a file in parts, without Xet. The stagers are down when it asks for the completion, and back before it has the answer.
The upload must succeed.

The hosts are down too, so that the parts are only staged. Otherwise the hub holds the request for a long time before it refuses.
With --control the stagers are back before the request reaches the hub."""

import os
import threading

from rig import CONTROL, Deployment, Missed, finish, main, may_miss, python, until
from rig.proxies import client_proxy


def are(c, names, state):
    return all(n["state"] == state for n in c.status()["nodes"] if n["name"] in names)


def test(c):
    c.setup()
    c.kill(*c.names("host"))
    c.api().create_repo("admin/m")
    sent, asked, down, answered, back = (threading.Event() for _ in range(5))

    def before(method, _):
        if method == "PUT":
            sent.set()
        elif method == "POST" and sent.is_set():
            asked.set()
            (back if CONTROL else down).wait()

    def after(method, _):
        if method == "POST" and asked.is_set():
            answered.set()
            back.wait()
        return True

    code = "api.upload_file(repo_id='admin/m', path_in_repo='model.bin', path_or_fileobj=sys.argv[1] + '/model.bin')"
    folder = c.folder("job", {"model.bin": os.urandom(1 << 20) * 65})
    job = c.spawn(python(code, folder, release="0.36"), endpoint=client_proxy(c.endpoint, before, after), HF_HUB_DISABLE_XET="1")
    until("the completion", asked.is_set)
    stagers = c.names("stager")
    c.kill(*stagers)
    until("the stagers to be down", lambda: are(c, stagers, "down"))
    down.set()
    if not CONTROL and not answered.wait(20):
        raise Missed("the hub held the completion")
    c.start(*stagers)
    c.ready(*stagers)
    until("the stagers to be up", lambda: are(c, stagers, "up"))
    back.set()
    status, out = finish(job)
    if status != 0 and not ("503" in out and "_upload_multi_part" in out):
        raise Missed("the upload failed in another way: " + out[-300:])
    return status == 0, f"the upload exited {status}: {out[-300:]}"


main(may_miss(test), Deployment(hosts=30))
