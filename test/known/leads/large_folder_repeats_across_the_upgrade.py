"""`upload_large_folder` undoes a colleague's commit, if it repeats a commit that landed before the cluster was at version 5.

The answer to its commit is lost, the cluster is upgraded, and a colleague replaces one of its files. --control begins on this release.
"""

import contextlib
import os
import socket
import threading

from rig import BIN, CONTROL, Deployment, RigError, main, python, until

FOURTH = "e2f398feaf148676cd70de0f7877639819eb917d"
REPO = "admin/m"
JOB = "import sys\nfrom huggingface_hub import HfApi\nHfApi().upload_large_folder(sys.argv[1], sys.argv[2], repo_type='model', num_workers=1)"


class Proxy:
    """Holds the answer to the first commit until `drop` is set, and then ends that connection."""

    def __init__(self, c):
        self.hub = ("127.0.0.1", int(c.endpoint.rsplit(":", 1)[1]))
        self.landed, self.drop = threading.Event(), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            threading.Thread(target=self.relay, args=(self.listener.accept()[0],), daemon=True).start()

    def relay(self, caller):
        hub = None
        with contextlib.suppress(OSError), caller:
            while data := caller.recv(65536):
                lose = b"/commit/" in data[:200] and not self.landed.is_set()
                if lose or not hub:
                    hub = socket.create_connection(self.hub)
                    threading.Thread(target=self.answer, args=(hub, caller, lose), daemon=True).start()
                hub.sendall(data)

    def answer(self, hub, caller, lose):
        with contextlib.suppress(OSError):
            while (data := hub.recv(65536)) and not lose:
                caller.sendall(data)
            if lose:
                self.landed.set()
                self.drop.wait()
                caller.shutdown(socket.SHUT_RDWR)


def test(c):
    c.binary = BIN if CONTROL else c.build(FOURTH)
    c.setup()
    os.mkdir(c.path("folder"))
    with open(c.path("folder", "theirs.txt"), "wb") as f:
        f.write(b"old")
    proxy = Proxy(c)
    job = c.spawn(python(JOB, REPO, c.path("folder"), release="1.32"), endpoint=proxy.url)
    until("the commit", proxy.landed.is_set, 120)
    c.binary = BIN
    for name in c.conf:
        c.stop(name)
        c.start(name)
    c.ready(*c.conf)
    until("version 5", lambda: c.status()["version"] >= 5)
    c.push(REPO, "theirs.txt", b"new")
    proxy.drop.set()
    code = job.wait(180)
    status, got = c.get(REPO, "theirs.txt")
    if status != 200:
        raise RigError(f"the download got {status}")
    return got == b"new", f"the upload exited with {code}, and the colleague's file holds {got}"


main(test, Deployment(hosts=1))
