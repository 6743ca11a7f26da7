"""Eight hosts answer probes and stall in every large write. One of the 30 sound ones breaks off one write, and then works.

A placement goes round the stalled hosts before it returns to that one. Right: each push is placed within 12 s.
--control leaves out the broken write.
"""

import contextlib
import socket
import threading
import time

import rig

stalled, breaks = set(), {}


def relay(name, source, target, unbroken, is_reply):
    """Copies bytes. unbroken[0] counts those that the host has been sent since it last spoke."""
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            unbroken[0] = 0 if is_reply else unbroken[0] + len(data)
            if unbroken[0] > 30000 and name in stalled:
                time.sleep(60)
                break
            if unbroken[0] > 30000 and breaks.get(name):
                breaks[name] -= 1
                break
            target.sendall(data)
    for end in source, target:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(name, url):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            caller, unbroken = listener.accept()[0], [0]
            with contextlib.suppress(OSError):
                host = socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])))
                for args in (caller, host, unbroken, False), (host, caller, unbroken, True):
                    args[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=relay, args=(name, *args), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def seconds_to_place(c, name):
    c.hf("upload", "admin/m", c.file(name, 8 << 20)[0])
    began = time.time()
    rig.wait(lambda: all(b["state"] == "placed" for b in c.inspect("admin/m", name)), 40)
    return round(time.time() - began, 1)


def test(c):
    c.start("--hosts", "38", "--controls", "3", "--stagers", "3", "--gateways", "1")
    urls, hosts = {n["name"]: n["url"] for n in c.status()["nodes"]}, c.names("host")
    c.granary("host", "add", *(f"{name}={proxy(name, urls[name])}" for name in hosts))
    time.sleep(2)
    stalled.update(hosts[30:])
    took = []
    while len(took) < 20 and sum(took) < 30:
        breaks[hosts[0]] = 0 if rig.CONTROL else 1
        took.append(seconds_to_place(c, f"w{len(took)}.bin"))
    return max(took) < 12, f"seconds until placed, waiting 40 at most: {took}"


rig.main(test)
