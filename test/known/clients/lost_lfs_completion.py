"""Behind the supplied HAProxy, a 0.36 push without Xet fails if its gateway dies while it completes an upload in parts.

The client does not repeat that request, and the load balancer does not have it repeated, although it changes nothing
that can be seen. No commit request is lost. With --control the gateway is killed during a part instead.
"""

import os
import signal
import socket
import threading

from rig import CONTROL, Cluster, RigError, main


def tap(c, index, trigger, fired):
    """Passes all bytes to a gateway unchanged, and kills it when it is first sent the trigger."""
    server, port = socket.create_server(("127.0.0.1", 0)), int(c.gateways[index].rsplit(":", 1)[1])

    def pump(a, b):
        try:
            while data := a.recv(1 << 18):
                b.sendall(data)
                if data.startswith(trigger) and not fired:
                    fired.append(index)
                    os.kill(c.pid(f"gateway-{index}"), signal.SIGKILL)
        except OSError:
            pass
        for s in (a, b):
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept():
        while index not in fired:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            threading.Thread(target=pump, args=(near, far), daemon=True).start()
            threading.Thread(target=pump, args=(far, near), daemon=True).start()
        server.close()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def test():
    with Cluster() as c:
        fired, trigger = [], (b"PUT" if CONTROL else b"POST") + b" /api/lfs/upload"
        c.gateways = [tap(c, i, trigger, fired) for i in range(2)]
        endpoint, source = c.haproxy(), os.path.join(c.tmp, "model.safetensors")
        open(source, "wb").write(os.urandom(130 << 20))
        r = c.hf("upload", "admin/m", source, release="0.36", xet=False, endpoint=endpoint)
        if not fired:
            raise RigError("no gateway was killed: " + r.stderr[-300:])
        if r.returncode:
            return False, "the push failed: " + next((line[:120] for line in r.stderr.splitlines() if "Error:" in line), "")
        return True, "the push survived the loss of its gateway"


main(test)
