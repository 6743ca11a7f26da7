"""Eleven hosts of a bundle answer probes and send long reads at ten bytes a second. `fsck --deep` waits, and `status` says Safe.

Right: within 100 s `fsck --deep` has ended, and `status` no longer counts those shards. --control has no fault.
"""

import contextlib
import socket
import threading
import time

import rig

faulty = threading.Event()


def relay(source, target, unbroken, is_reply):
    """Copies bytes. unbroken[0] counts those that the host has sent since the last request."""
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            unbroken[0] = unbroken[0] + len(data) if is_reply else 0
            if faulty.is_set() and unbroken[0] > 30000:
                for byte in data:
                    target.sendall(bytes([byte]))
                    time.sleep(0.1)
            else:
                target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def proxy(url):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            caller, unbroken = listener.accept()[0], [0]
            with contextlib.suppress(OSError):
                host = socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])))
                for args in (caller, host, unbroken, False), (host, caller, unbroken, True):
                    threading.Thread(target=relay, args=args, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test(c):
    c.start("--hosts", "30")
    urls = {n["name"]: n["url"] for n in c.status()["nodes"]}
    hosts = c.names("host")[:11]
    c.granary("host", "add", *(f"{name}={proxy(urls[name])}" for name in hosts))
    c.hf("upload", "admin/m", c.file("w.bin", 4 << 20)[0])
    if not rig.wait(lambda: all(b["state"] == "placed" and not b["stagers"] for b in c.inspect("admin/m", "w.bin")), 40):
        raise RuntimeError("the bundle is not placed")
    if not rig.CONTROL:
        faulty.set()
    fsck = c.granary("fsck", "--deep", check=False, timeout=100).returncode
    verdict = c.granary("status", check=False).stdout.splitlines()[0]
    return fsck != 124 and ("on 30 hosts" in verdict) == rig.CONTROL, f"fsck exited {fsck}; {verdict}"


rig.main(test)
