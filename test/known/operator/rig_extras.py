"""Small helpers on top of rig.py: plain HTTP pushes."""

import base64
import hashlib
import json
import os

import rig

sha = lambda d: hashlib.sha256(d).hexdigest()


def create(c, repo, gw="gateway-0"):
    return rig.http(c.endpoint(gw) + "/api/repos/create", c.token, {"name": repo.split("/")[1]})[0]


def commit(c, repo, small=None, large=None, gw="gateway-0", timeout=30):
    if large is None:
        large = {}
    if small is None:
        small = {}
    lines = [{"key": "header", "value": {"summary": "x"}}]
    lines += [{"key": "file", "value": {"path": p, "encoding": "base64", "content": base64.b64encode(d).decode()}} for p, d in small.items()]
    lines += [{"key": "lfsFile", "value": {"path": p, "algo": "sha256", "oid": sha(d), "size": len(d)}} for p, d in large.items()]
    return rig.http(
        f"{c.endpoint(gw)}/api/models/{repo}/commit/main",
        c.token,
        "\n".join(map(json.dumps, lines)).encode(),
        timeout=timeout,
        headers={"Content-Type": "application/x-ndjson"},
    )


def put(c, repo, path, data, gw="gateway-0", timeout=30):
    """An LFS upload and its commit. Returns (status, body)."""
    st, body = rig.http(
        f"{c.endpoint(gw)}/{repo}.git/info/lfs/objects/batch",
        c.token,
        {"operation": "upload", "transfers": ["basic"], "objects": [{"oid": sha(data), "size": len(data)}]},
        timeout=timeout,
    )
    if st != 200:
        return st, body
    if up := json.loads(body)["objects"][0].get("actions", {}).get("upload"):
        st, body = rig.http(up["href"], None, data, "PUT", timeout=timeout)
        if st != 200:
            return st, body
    st, body = commit(c, repo, large={path: data}, gw=gw, timeout=timeout)
    if st == 200:
        c.files[repo, path] = sha(data)
    return st, body


def delete(c, repo):
    for k in [k for k in list(c.files) if k[0] == repo]:
        del c.files[k]
    return rig.http(c.endpoint() + "/api/repos/delete", c.token, {"name": repo.split("/")[1], "organization": repo.split("/")[0]}, "DELETE")[0]


def new_hosts(c, names, domain=None, **conf):
    for n in names:
        c.define(n)
        c.conf[n].update(conf)
    c.issue(*names)
    c.start(*names)
    c.ready(*names)
    c.run("host", "add", *(["--domain", domain] if domain else []), *map(c.peer, names))


def set_controls(c, members):
    """Edits `controls` in cluster.key, and in the key files of these control nodes and of every stager and gateway."""
    line = ",".join(c.conf[n]["name"] + "=http://" + c.conf[n]["listen"] for n in members)
    for path in [c.key] + [c.conf[n]["key"] for n in c.names("stager") + c.names("gateway")]:
        key = json.load(open(path))
        key["controls"] = line
        with open(path + ".new", "w") as f:
            json.dump(key, f)
        os.rename(path + ".new", path)
    for n in members:
        c.install(n, c.key)
