"""One user on a slow link, who pushes to three repositories, stops every other user's large push on that gateway.

Ann's three stock clients go through a proxy that passes 200 kB/s for each connection, far above what the hub cuts off.
Staging is empty and the hosts are fast. Bob then pushes 100 MB directly. With --control, Ann's three go to one repository.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time
import urllib.parse

from rig import CONTROL, RigError, cluster, main

RATE, WAIT = 200_000, 100


def slow_proxy(target):
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(20_000):
                sink.sendall(data)
                time.sleep(len(data) / rate)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection((target.hostname, target.port))
            threading.Thread(target=pump, args=(client, server, RATE), daemon=True).start()
            threading.Thread(target=pump, args=(server, client, 1e9), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def run():
    hf, pushes = os.path.abspath(".venv/current/bin/hf"), []
    with cluster("--gateway-memory=1GiB") as hub:

        def push(token, repo, name, size, endpoint):
            path = os.path.join(hub.dir, name + ".bin")
            with open(path, "wb") as f:
                f.write(os.urandom(size))
            env = {**hub.env(token, name), "HF_ENDPOINT": endpoint}
            pushes.append(subprocess.Popen([hf, "upload", repo, path], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

        def lent():
            lines = hub.ops(hub.nodes("gateway")[0], "/metrics").splitlines()
            return next(float(x.split()[-1]) for x in lines if x.startswith("granary_staging_memory_bytes ")) / 2**20

        try:
            ann, bob, proxy = hub.user("ann"), hub.user("bob"), slow_proxy(urllib.parse.urlsplit(hub.endpoint))
            for i in range(3):
                push(ann, "ann/m" if CONTROL else f"ann/m{i}", f"a{i}", 60_000_000, proxy)
            deadline = time.time() + 60
            while lent() == 0:
                if time.time() > deadline:
                    raise RigError("the slow pushes did not start")
                time.sleep(0.5)
            time.sleep(15)
            push(bob, "bob/m", "b", 100_000_000, hub.endpoint)
            began = time.time()
            try:
                code = pushes[-1].wait(WAIT)
            except subprocess.TimeoutExpired:
                return (
                    False,
                    f"Bob's push of 100 MB was still waiting after {WAIT} s with staging empty, while Ann held {lent():.0f} MiB of the 256 MiB for uploads",
                )
            return code == 0, f"Bob's push ended with {code} after {time.time() - began:.1f} s"
        finally:
            for p in pushes:
                p.kill()


main(run)
