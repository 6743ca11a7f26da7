"""A push of 40 large files is refused after 15 s while the same user's slow LFS upload has their share of a 1 GiB gateway.

docs/limits.md says that a change waits for memory for up to 20 minutes. --control leaves out the slow upload."""

import os
import socket
import subprocess
import time
import urllib.parse

import rig


def start_upload(c, data):
    ask = {"operation": "upload", "transfers": ["basic"], "objects": [{"oid": rig.sha256(data), "size": len(data)}]}
    batch = c.must(rig.request("POST", c.endpoint + "/admin/slow.git/info/lfs/objects/batch", c.token, ask))
    u = urllib.parse.urlsplit(batch["objects"][0]["actions"]["upload"]["href"])
    s = socket.create_connection((u.hostname, u.port))
    s.sendall(f"PUT {u.path}?{u.query} HTTP/1.1\r\nHost: {u.netloc}\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data[: 20 << 20])
    return s


def run(control):
    with rig.Cluster("--gateways", "1", "--gateway-memory", "1GiB", "--staging-size", "1GiB", "--cache-size", "256MiB") as c:
        c.must(rig.request("POST", c.endpoint + "/api/repos/create", c.token, {"name": "admin/slow"}))
        os.mkdir(c.tmp + "/f")
        for i in range(40):
            with open(f"{c.tmp}/f/{i}.safetensors", "wb") as f:
                f.write(os.urandom(100_000))
        data = os.urandom(70 << 20)
        slow = None if control else start_upload(c, data)
        env = rig.clean_env(HF_ENDPOINT=c.endpoint, HF_TOKEN=c.token, HF_HOME=c.tmp + "/home")
        hf = os.path.join(os.path.dirname(rig.python("0.36")), "hf")
        push = subprocess.Popen([hf, "upload", "admin/m", c.tmp + "/f"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if slow:
            for mib in range(20, 70):
                slow.sendall(data[mib << 20 : (mib + 1) << 20])
                time.sleep(0.6)
        said = push.communicate(timeout=100)[1]
        return push.returncode == 0, f"the push exited {push.returncode} {said.strip()[-200:]}"


rig.main(run)
