"""Behind deploy/haproxy.cfg, `hf sync` to a bucket waits for minutes on a gateway that freezes, although another is well.

The gateway that gets the upload's request for a write token is stopped with SIGSTOP. With --listing it is the one that gets the
sync's listing. With --control the same files go to a repository by `hf upload`, with the same fault.
The client must end within 100 s, whether or not it succeeds. The manual says 31 s.
"""

import os
import signal
import sys
import time

from rig import CONTROL, Cluster, finish, hf, main, may_miss, until
from rig.proxies import haproxy, node_proxy

LIMIT = 100
STEP = b"/tree" if "--listing" in sys.argv and not CONTROL else b"/xet-write-token"


def test(c):
    c.api().create_bucket("admin/runs")
    c.api().create_repo("admin/model")
    folder, frozen, direct = c.folder("step", {"model.bin": os.urandom(2 << 20)}), [], c.gateways

    def freezing(node):
        def fault(request, *_):
            if not frozen and STEP in request.split(b"\r\n")[0]:
                frozen.append(node["pid"])
                os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(0.1)

        return "http://" + node_proxy(node["url"], fault)

    c.gateways = [freezing(node) for node in c.nodes("gateway")]
    front, c.gateways = haproxy(c), direct
    time.sleep(4)  # a new HAProxy holds pushes back
    command = hf("upload", "admin/model", folder) if CONTROL else hf("sync", folder, "hf://buckets/admin/runs/step-1")
    client = c.spawn(command, endpoint=front)
    try:
        until("the request", lambda: frozen, 60, 0.05)
        began = time.time()
        code, said = finish(client, LIMIT)
        took = time.time() - began
        others = c.http("/api/buckets/admin/runs", endpoint=front, timeout=10)[0]
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    if code is None:
        return False, f"`hf {command[1]}` still waited {took:.0f} s after its gateway froze at {STEP.decode()}, while new requests got {others}"
    return True, f"`hf {command[1]}` exited {code}, {took:.0f} s after its gateway froze. {said[-200:] if code else ''}"


main(may_miss(test), Cluster("--controls=1", "--stagers=3", "--gateways=2"))
