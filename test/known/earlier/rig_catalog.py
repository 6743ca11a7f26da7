"""Starts a cluster for the scripts in this folder that fill the catalog over plain HTTP."""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

BIN = os.environ.get("GRANARY_BIN", os.path.abspath("bin/granary"))
VENVS = os.environ.get("GRANARY_VENVS", os.path.abspath(".venv"))
sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("RIG: the script itself failed", flush=True), os._exit(2))


class Hub:
    """A small private cluster."""

    def __init__(s, **flags):
        s.flags = {
            "controls": 1,
            "stagers": 3,
            "gateways": 1,
            "hosts": 30,
            "cache_size": "256MiB",
            "staging_size": "1GiB",
            "gateway_memory": "2GiB",
            **flags,
        }
        s.local = threading.local()

    def __enter__(s):
        s.tmp = tempfile.mkdtemp(prefix="stress-")
        s.dir = s.tmp + "/c"
        s.up = subprocess.Popen(
            [BIN, "up", "--dir", s.dir, "--port", "0", *(f"--{k.replace('_', '-')}={v}" for k, v in s.flags.items())],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={"GOMAXPROCS": "4", "PATH": os.environ["PATH"]},
        )
        for _ in range(600):
            with contextlib.suppress(OSError, ValueError):
                s.info = json.load(open(s.dir + "/cluster.json"))
                s.url, s.token = s.info["endpoint"], s.info["token"]
                return s
            time.sleep(0.2)
        s.__exit__()
        print("RIG: the cluster did not start")
        sys.exit(2)

    def __exit__(s, *_):
        s.up.terminate()
        s.up.wait()
        shutil.rmtree(s.tmp, ignore_errors=True)

    def run(s, *a, home="h", **kw):
        env = {
            "PATH": os.environ["PATH"],
            "HOME": s.tmp,
            "HF_HOME": f"{s.tmp}/{home}",
            "HF_ENDPOINT": s.url,
            "HF_TOKEN": s.token,
            "HF_HUB_DISABLE_TELEMETRY": "1",
            "HF_HUB_DISABLE_UPDATE_CHECK": "1",
            "HF_HUB_DISABLE_PROGRESS_BARS": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
            "GIT_TERMINAL_PROMPT": "0",
            "GIT_LFS_SKIP_SMUDGE": "1",
            **kw,
        }
        r = subprocess.run(a, env=env, capture_output=True, text=True, timeout=240, cwd=s.tmp, check=False)
        if r.returncode:
            raise RuntimeError(f"rig: {a[:3]} exited {r.returncode}: {r.stdout[-300:]} {r.stderr[-800:]}")
        return r.stdout

    def g(s, *a, **kw):
        return s.run(BIN, *a, **kw)

    def user(s, name):
        s.g("user", "add", name)
        return s.g("token", "create", name).strip()

    def http(s, path, data=None, token=None, kind="application/json"):
        """Returns the body, decoded if it is JSON, and leaves the URL of the next page in s.local.next."""
        u = urllib.parse.urlsplit(path if "://" in path else s.url + path)
        if isinstance(data, dict):
            data = json.dumps(data).encode()
        with contextlib.closing(http.client.HTTPConnection(u.netloc, timeout=240)) as c:
            c.request(
                "GET" if data is None else "POST",
                u.path + "?" + u.query,
                data,
                {"Authorization": "Bearer " + (token or s.token), "Content-Type": kind},
            )
            r = c.getresponse()
            body = r.read()
        if r.status >= 300:
            raise RuntimeError(f"rig: {u.path} gave {r.status}: {body[:300]}")
        s.local.next = r.headers.get("Link", "<>")[1:].split(">")[0]
        return json.loads(body) if "json" in r.headers.get("Content-Type", "") else body

    def pages(s, path):
        out = s.http(path)
        while s.local.next:
            out += s.http(s.local.next)
        return out

    def create(s, repo, token=None):
        s.http("/api/repos/create", dict(zip(("organization", "name"), repo.split("/"))), token)

    def upload(s, repo, n):
        """Uploads blob(0) to blob(n - 1) with the stock client, and does not commit them."""
        s.run(
            f"{VENVS}/current/bin/python",
            "-c",
            f"""import hashlib; from huggingface_hub import *
for a in range(0, {n}, 5000): HfApi().preupload_lfs_files({repo!r}, [CommitOperationAdd(f"{{i}}.bin", hashlib.sha256(b"%d" % i).digest() * 5) for i in range(a, min({n}, a + 5000))])""",
        )

    def commit(s, repo, files=None, large=None, delete=(), rev="main", token=None):
        if large is None:
            large = {}
        if files is None:
            files = {}
        lines = [("header", {"summary": "a step"})] + [("deletedFolder", {"path": p}) for p in delete]
        lines += [("file", {"path": p, "encoding": "base64", "content": base64.b64encode(b).decode()}) for p, b in files.items()]
        lines += [("lfsFile", {"path": p, "algo": "sha256", "oid": hashlib.sha256(b).hexdigest(), "size": len(b)}) for p, b in large.items()]
        body = "\n".join(json.dumps({"key": k, "value": v}) for k, v in lines).encode()
        return s.http(f"/api/models/{repo}/commit/{rev}", body, token, "application/x-ndjson")["commitOid"]

    def cpu(s, f, roles=("control", "gateway")):
        """The CPU seconds that these roles spend while f runs."""

        def now():
            return sum(
                sum(map(int, open(f"/proc/{n['pid']}/stat").read().rsplit(")", 1)[1].split()[11:13])) for n in s.info["nodes"] if n["role"] in roles
            )

        before = now()
        f()
        return max(now() - before, 1) / os.sysconf("SC_CLK_TCK")


def blob(i):
    return hashlib.sha256(b"%d" % i).digest() * 5


def verdict(ok, text):
    print(("OK: " if ok else "FAULT: ") + text)
    sys.exit(0 if ok else 1)
