"""A provider speaks HTTPS with HTTP/2, as most do. The hub's connections to it go silent, as when a NAT or a load balancer forgets them,
while new connections work. Every later sign-in uses a dead one, and fails. --control has the same fault with HTTP/1.1."""

import contextlib
import os
import socket
import ssl
import subprocess
import threading
import urllib.request

from rig import CONTROL, LEAST, Cluster, Missed, RigError, main, say, until
from rig.hub import reserve_port
from rig.proxies import HAPROXY
from rig.signin import Browser, Provider

TRIES = 3
provider, tls_port, connections = Provider(), reserve_port(), []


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


plain, provider.url = provider.url, middlebox(tls_port)
c = Cluster(*LEAST, "--hosts=0", "--oidc-issuer", provider.url, "--oidc-client-id=hub")
cert = os.environ["SSL_CERT_FILE"] = c.path("cert.pem")
REQUEST = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=provider -addext subjectAltName=IP:127.0.0.1 -days 2"
subprocess.run([*REQUEST.split(), "-out", cert, "-keyout", cert + ".key"], check=True, capture_output=True)


def sign_in():
    """Returns the last page, or None if alice is signed in. Her browser has a route of its own to the provider."""
    browser = Browser(c, provider, "a")
    page = browser.sign_in(until="/authorize")
    if page.next:
        page = browser.go(page.next.replace(provider.url, plain, 1))
    return None if browser.token else page


def test(c):
    with open(c.path("tls.cfg"), "w") as f:
        f.write(
            f"global\n maxconn 100\n nbthread 1\nlisten p\n mode http\n timeout connect 5s\n timeout client 5m\n timeout server 5m\n"
            f" bind 127.0.0.1:{tls_port} ssl crt {cert} alpn {'' if CONTROL else 'h2,'}http/1.1\n server p {plain.split('//')[1]}\n"
        )
    c.spawn([HAPROXY, "-db", "-f", c.path("tls.cfg")])
    until("HAProxy", lambda: socket.socket().connect_ex(("127.0.0.1", tls_port)) == 0)
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    if page := sign_in():
        raise Missed(f"the first sign-in gave {page}")
    for connection in connections:
        connection["dead"] = True
    dead = len(connections)
    for failed in range(TRIES):  # the gateway and the leader may each lose one
        if not (page := sign_in()):
            return True, f"alice has signed in after {failed} failures"
        say(page)
        if len(connections) == dead:  # the gateway tries twice in each sign-in
            break
    else:
        raise Missed("the hub has opened new connections, but the sign-ins were too slow")
    if urllib.request.urlopen(provider.url + "/keys", context=ssl.create_default_context(cafile=cert), timeout=30).status != 200:
        raise RigError("the provider is not well")
    return False, f"the provider is well, yet the hub has opened no new connection, and the sign-in gave {page}"


main(test, c)
