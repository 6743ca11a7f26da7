"""A push must not wait on the hosts.

A checkpoint of 96 MiB is placed, and other pushes then take the stagers' room for kept copies. With the hosts at 20 kB/s,
a version with 1 kB changed is pushed. With --control there are no other pushes."""

import json
import os
import time

from rig import CONTROL, Cluster, finish, hf, main


def push(c, repo, data, seconds=90):
    start = time.time()
    code, out = finish(c.spawn(hf("upload", repo, c.folder("job", {"model.bin": data}), "."), home="trainer"), seconds)
    return code, out, time.time() - start


def test(c):
    old = os.urandom(96 << 20)
    code, out, whole = push(c, "admin/run", old)
    if code != 0:
        raise RuntimeError(out)
    c.placed()
    if not CONTROL:  # a backlog: the hosts take nothing while another job fills staging
        c.sim("set", "host", "--bandwidth", "20kB")
        other = c.spawn(hf("upload", "admin/other", c.folder("other", {"model.bin": os.urandom(220 << 20)}), "."), home="trainer")
        finish(other, 25)
        c.sim("reset", "host")
        c.placed()
    c.sim("set", "host", "--bandwidth", "20kB")
    before = c.sim("stats")
    code, out, took = push(c, "admin/run", old[:1000] + os.urandom(1000) + old[2000:], 60)
    sent = [sum(h["bytes_out"] for h in json.loads(s)["hosts"]) for s in (before, c.sim("stats"))]
    said = f"the whole file took {whole:.1f} s, and the edit {'was still waiting after' if code is None else f'exited {code} after'} {took:.1f} s; the hosts sent {(sent[1] - sent[0]) / 1e6:.1f} MB meanwhile"
    return code is not None and took <= 30 + 3 * whole, said


main(test, Cluster("--stagers=3", "--staging-size=256MiB"))
