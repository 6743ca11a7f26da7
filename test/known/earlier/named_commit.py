"""An account or a repository named `commit` must be refused, or work with the stock client."""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

G = os.environ.get("GRANARY_BIN", os.path.abspath("bin/granary"))
tmp = tempfile.mkdtemp()
atexit.register(shutil.rmtree, tmp, True)
for k in [k for k in os.environ if k.startswith(("HF_", "HUGGING", "XET_")) or k.upper().endswith("_PROXY")]:
    del os.environ[k]


def up(*flags):
    hub = subprocess.Popen(
        [G, "up", "--dir", tmp + "/c", "--port", "0", "--hosts", "30", "--cache-size", "64MiB", *flags],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(lambda: (hub.terminate(), hub.wait()))
    while not os.path.exists(tmp + "/c/cluster.json") and hub.poll() is None:
        time.sleep(0.2)
    info = json.load(open(tmp + "/c/cluster.json"))
    os.environ.update(
        HF_ENDPOINT=info["endpoint"],
        HF_TOKEN=info["token"],
        HF_HOME=tmp + "/hf",
        HF_HUB_DISABLE_TELEMETRY="1",
        HF_HUB_DISABLE_UPDATE_CHECK="1",
        HF_HUB_DISABLE_PROGRESS_BARS="1",
    )
    return info["endpoint"], info["token"]


def sh(*argv, env=None, **k):
    if env is None:
        env = {}
    r = subprocess.run(argv, env={**os.environ, **env}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=180, **k, check=False)
    return r.returncode, r.stdout.strip()


def end(ok, text):
    print("ok:" if ok else "FAULT:", " ".join(text.split()))
    sys.exit(0 if ok else 1)


up()
HF = os.path.dirname(sys.executable) + "/hf"
from huggingface_hub import HfApi

sh(G, "org", "add", "commit")
open(tmp + "/a.txt", "w").write("a")
broken = [repo for repo in ("commit/m", "admin/commit") if sh(HF, "upload", repo, tmp + "/a.txt")[0] and HfApi().repo_exists(repo)]
end(not broken, f"accepted, although hf upload then exits 1: {broken}")
