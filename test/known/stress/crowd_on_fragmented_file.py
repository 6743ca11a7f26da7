"""A crowd that starts on one cold file with many terms takes a gateway with --memory 1GiB to several GiB.

The file is one block repeated 245,000 times, so it has as many terms as a sparse file of 30 GiB. 900 clients ask for its
first 8 bytes at once, as loaders do for a safetensors header. With --control, one client has asked beforehand.
"""

import collections
import contextlib
import hashlib
import random
import socket
import time
import urllib.parse

from rig import CONTROL, RigError, cluster, main, mib

CLIENTS, REPEATS = 900, 245_000
LIMIT = 3072  # MiB. The script stops the gateway there.
BLOCK = random.Random(1).randbytes(8192 - 64) + hashlib.sha512(b"52694").digest()  # the chunker cuts after these 64 bytes


def pieces():
    return (BLOCK * 1000 for _ in range(REPEATS // 1000))


def run():
    with cluster("--gateway-memory=1GiB") as hub:
        gateway, size, sha = hub.nodes("gateway")[0], len(BLOCK) * REPEATS, hashlib.sha256()
        for piece in pieces():
            sha.update(piece)
        hub.create("admin/m")
        batch = hub.must(
            "POST",
            "/admin/m.git/info/lfs/objects/batch",
            {"operation": "upload", "transfers": ["basic"], "objects": [{"oid": sha.hexdigest(), "size": size}]},
        )
        hub.must("PUT", batch["objects"][0]["actions"]["upload"]["href"], pieces(), headers={"Content-Length": str(size)})
        if hub.commit("admin/m", lines=[{"key": "lfsFile", "value": {"path": "w.bin", "oid": sha.hexdigest(), "size": size}}])[0] != 200:
            raise RigError("the commit failed")
        time.sleep(3)
        hub.sim("drop-caches")
        hub.sim("set", "host", "--latency", "200ms")
        if CONTROL:
            hub.call("GET", "/admin/m/resolve/main/w.bin", headers={"Range": "bytes=0-7"})
        before, url = mib(gateway), urllib.parse.urlsplit(hub.endpoint)
        clients = [socket.create_connection((url.hostname, url.port)) for _ in range(CLIENTS)]
        for c in clients:
            c.sendall(
                f"GET /admin/m/resolve/main/w.bin HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {hub.token}\r\nRange: bytes=0-7\r\n\r\n".encode()
            )
            c.setblocking(False)
        statuses, deadline = collections.Counter(), time.time() + 120
        while clients and mib(gateway) < LIMIT and time.time() < deadline:
            for c in list(clients):
                with contextlib.suppress(BlockingIOError):
                    statuses[c.recv(100)[9:12].decode()] += 1
                    clients.remove(c)
            time.sleep(0.05)
        peak = mib(gateway)
        right = 0 < peak <= 1024 + 330 and not clients and set(statuses) <= {"206", "503"}
        return (
            right,
            f"{CLIENTS} reads of 8 bytes took a gateway with --memory 1GiB from a peak of {before} to {peak} MiB; answers so far: {dict(statuses)}",
        )


main(run)
