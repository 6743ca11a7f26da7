"""While staging is full, two users' LFS uploads hold a gateway's memory, and a third user's commit of 4 MB of text waits for it.

The hosts are slow, so staging stays full. --control has the two upload by Xet."""

import os
import subprocess
import time
import urllib.request

from rig import CONTROL, ROOT, SMALL, Cluster, main

COMMIT = """
import os
from huggingface_hub import CommitOperationAdd, create_commit, create_repo
files = [CommitOperationAdd(f"{n}.txt", os.urandom(300_000).hex().encode()) for n in range(7)]
create_commit(create_repo("m").repo_id, files, commit_message="text")
"""


def test():
    with Cluster(*SMALL, "--staging-size", "256MiB") as c:
        c.sim("set", "host", "--bandwidth", "10kB")
        ops = next(n["ops"] for n in c.info()["nodes"] if n["role"] == "gateway")

        def metric(name):
            lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(ops + "/metrics").read().decode().splitlines()
            return next(float(line.split()[-1]) for line in lines if line.startswith(name + " "))

        for name in ("ann", "bob"):
            c.granary("user", "add", name)
            path = os.path.join(c.tmp, name + ".bin")
            open(path, "wb").write(os.urandom(250 << 20))
            env = c.env(token=c.granary("token", "create", name).strip(), xet=CONTROL)
            upload = [os.path.join(ROOT, ".venv/current/bin/hf"), "upload", name + "/m", path]
            c.others.append(subprocess.Popen(upload, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        until = time.time() + 50
        while metric("granary_staging_waiting_bundles") < 1:
            if time.time() > until:
                return True, "staging did not fill"
            time.sleep(0.5)
        time.sleep(5)
        commit = subprocess.Popen([os.path.join(ROOT, ".venv/current/bin/python"), "-c", COMMIT], env=c.env())
        c.others.append(commit)
        try:
            return True, f"the commit ended with {commit.wait(20)}"
        except subprocess.TimeoutExpired:
            waiting = metric("granary_gateway_requests_waiting_for_memory")
            return not waiting, f"the commit had not landed after 20 s; requests that waited for memory: {waiting:.0f}"


main(test)
