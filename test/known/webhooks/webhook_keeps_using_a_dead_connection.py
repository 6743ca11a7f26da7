"""A receiver speaks HTTPS with HTTP/2, as most do. The leader's one connection to it goes silent, as when a NAT or a load balancer forgets it,
while new connections work. Every retry uses the dead one, so no event arrives, not even for another webhook on that host.
--control has the same fault with HTTP/1.1."""

import contextlib
import os
import socket
import ssl
import subprocess
import threading
import time
import urllib.request

from rig import CONTROL, SMALL, Cluster, RigError, main, say, until, wait
from rig.hub import reserve_port
from rig.proxies import HAPROXY
from rig.webhooks import Receiver

c = Cluster(*SMALL)
cert, key = c.path("cert.pem"), c.path("cert.pem.key")
subprocess.run(
    [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        "/CN=receiver",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-days",
        "2",
        "-out",
        cert,
        "-keyout",
        key,
    ],
    check=True,
    capture_output=True,
)
os.environ["SSL_CERT_FILE"] = cert
connections = []


def middlebox(port):
    """Relays connections. It passes nothing more, not even the close, on one that is marked dead."""
    listener = socket.create_server(("127.0.0.1", 0))

    def relay(source, target, state):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                state["dead"] or target.sendall(data)
            state["dead"] or target.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            connections.append({"dead": False, "ends": (near, far)})
            for ends in (near, far), (far, near):
                threading.Thread(target=relay, args=(*ends, connections[-1]), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def test(c):
    receiver = Receiver()
    port = reserve_port()
    with open(c.path("tls.cfg"), "w") as f:
        f.write(
            f"global\n maxconn 100\n nbthread 1\nlisten r\n mode http\n timeout connect 5s\n timeout client 5m\n timeout server 5m\n"
            f" bind 127.0.0.1:{port} ssl crt {cert} alpn {'' if CONTROL else 'h2,'}http/1.1\n server r 127.0.0.1:{receiver.port}\n"
        )
    c.spawn([HAPROXY, "-db", "-f", c.path("tls.cfg")])
    until("HAProxy", lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
    url = middlebox(port)
    for repo in "admin/a", "admin/b":
        c.api().create_repo(repo)
        c.granary("webhook", "add", repo, f"{url}/{repo}")
    first = c.commit("admin/a", {"1.txt": b"1"}).oid
    until("the first event", lambda: receiver.number_of(first))
    time.sleep(2)
    for connection in connections:
        connection["dead"] = True
    began, dead = time.time(), len(connections)
    commits = [c.commit(repo, {"2.txt": b"2"}).oid for repo in ("admin/a", "admin/b")]
    if wait(lambda: all(map(receiver.number_of, commits)), 150):
        return True, f"both events arrived after {time.time() - began:.0f} s"
    say(c.status()["warnings"])
    arrived, opened = sum(bool(receiver.number_of(commit)) for commit in commits), len(connections) - dead
    probe = urllib.request.Request(url, b'{"updatedRefs": [{"newSha": ""}]}', {"X-Granary-Event": "0"})
    if urllib.request.urlopen(probe, context=ssl.create_default_context(cafile=cert), timeout=10).status != 200:
        raise RigError("the receiver is not well")
    return False, f"the receiver is well, yet after 150 s {arrived} of 2 events have arrived, and the leader has opened {opened} new connections"


main(test, c)
