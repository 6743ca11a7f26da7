"""A job deletes a bucket's file, and its connection breaks between the head of the answer and the body. A colleague saves a new file
there. The client has kept the answer's cookie, so its repeat passes for a new batch, and takes the colleague's file.
With --control the connection breaks before the head."""

import contextlib
import re
import socket
import threading

from rig import CONTROL, LEAST, Cluster, RigError, main

JOB = """
    try:
        api.batch_bucket_files("lab/runs", delete=["best.bin"])
        print("succeeded")
    except Exception as e:
        print("gave", repr(e)[:70])"""


def cutting_proxy(upstream, meanwhile):
    """Cuts the first answer that reports a batch as done. It calls meanwhile before it closes that connection."""
    listener, once = socket.create_server(("127.0.0.1", 0)), threading.Lock()

    def relay(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if re.match(rb'(?s)HTTP/1.1 200 .*"succeeded"', data) and once.acquire(blocking=False):
                    target.sendall(b"" if CONTROL else data[: data.index(b"\r\n\r\n") + 4])
                    meanwhile()
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(upstream.rsplit(":", 1)[1])))
            for ends in (near, far), (far, near):
                threading.Thread(target=relay, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test(c):
    c.granary("org", "add", "lab")
    colleague, saved = c.api(c.user("bob", "lab")), threading.Event()
    c.api().create_bucket("lab/runs")
    colleague.batch_bucket_files("lab/runs", add=[(b"old", "best.bin")])

    def save():
        colleague.batch_bucket_files("lab/runs", add=[(b"new", "best.bin")])
        saved.set()

    said = c.python(JOB, endpoint=cutting_proxy(c.endpoint, save)).stdout.strip()
    if not saved.is_set():
        raise RigError("no answer was cut, and the deletion " + said)
    kept = list(colleague.get_bucket_paths_info("lab/runs", ["best.bin"]))
    return bool(kept), f"the colleague's new file is {'there' if kept else 'gone'}, and the deletion {said}"


main(test, Cluster(*LEAST))
