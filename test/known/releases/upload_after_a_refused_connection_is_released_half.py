"""If the load balancer restarts as `hf upload` sends its first commit, that part of the upload passes for a whole checkpoint.

The client is refused one connection, drops its cookies, and commits the first 250 of 300 files. It must not be possible to release
that commit. With --control the balancer stays up."""

import contextlib
import os
import socket
import threading

from rig import CONTROL, LEAST, Cluster, Missed, main, until
from rig.hub import reserve_port

NAMES = [f"__{rank}_0.distcp" for rank in range(300)]


class Balancer:
    """Relays connections. When the first commit arrives it breaks that, and refuses connections for 2 s."""

    def __init__(self, gateway):
        self.gateway, self.port, self.restarts = int(gateway.rsplit(":", 1)[1]), reserve_port(), not CONTROL
        self.listen()

    def listen(self):
        self.listener = socket.create_server(("127.0.0.1", self.port))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.gateway))
                for way in (ends, ends[::-1]):
                    threading.Thread(target=self.relay, args=way, daemon=True).start()

    def relay(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.restarts and data.startswith(b"POST /api/models/admin/m/commit/"):
                    self.restarts = False
                    self.listener.shutdown(socket.SHUT_RDWR)
                    self.listener.close()
                    threading.Timer(2, self.listen).start()
                    break
                target.sendall(data)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def test(c):
    api = c.api()
    old, new = ({name: os.urandom(5000) for name in [".metadata", *NAMES]} for _ in range(2))
    c.hf("upload", "admin/m", c.folder("old", old), ".")
    c.spawn([c.binary, "pull", "admin/m", "--follow", "--exec", f"echo $GRANARY_COMMIT >> {c.path('loaded')}"])
    until("the follower", lambda: os.path.exists(c.path("loaded")))
    c.hf("upload", "admin/m", c.folder("new", new), ".", endpoint=f"http://127.0.0.1:{Balancer(c.endpoint).port}")

    last, first = (k.commit_id for k in api.list_repo_commits("admin/m")[:2])
    stale = sum(c.get("admin/m", name, first)[1] == old[name] for name in NAMES)
    if not 0 < stale < len(NAMES):
        raise Missed("the upload did not take two commits")
    until("the follower", lambda: last in open(c.path("loaded")).read())
    released = c.granary("release", "admin/m", "prod", first, check=False).returncode == 0
    loaded = first in open(c.path("loaded")).read()
    return (
        not released and not loaded,
        f"the first commit has {stale} old shards of 300. It was released: {released}. The follower of main loaded it: {loaded}",
    )


main(test, Cluster(*LEAST))
