"""HAProxy has stopped using a frozen gateway, which it reaches without TLS. A reload then sends new pushes to it again, and they fail.
--control leaves out the reload."""

import os
import shutil
import signal
import subprocess
import time

from rig import CONTROL, ROOT, Cluster, main

# Each thread makes one commit, on a connection of its own, once the job is given a line.
JOB = """
import os, sys, threading, time, urllib.request
def push(i):
    time.sleep(i * 0.1)
    body = '{"key":"header","value":{"summary":"s"}}\\n{"key":"file","value":{"path":"%d.txt","encoding":"base64","content":"eA=="}}' % i
    headers = {"Authorization": "Bearer " + os.environ["HF_TOKEN"], "Content-Type": "application/x-ndjson"}
    try:
        urllib.request.urlopen(urllib.request.Request(os.environ["HF_ENDPOINT"] + "/api/models/admin/m/commit/main", body.encode(), headers), timeout=60)
    except OSError as e:
        print(e, flush=True)
input()
for i in range(50):
    threading.Thread(target=push, args=(i,)).start()
"""


def test():
    with Cluster() as c:
        c.python("api.create_repo('admin/m')", check=True)
        endpoint = c.haproxy()
        old, frozen = c.others[-1], c.pid("gateway-0")
        python = os.path.join(ROOT, ".venv/current/bin/python")
        job = subprocess.Popen([python, "-c", JOB], env=c.env(endpoint=endpoint), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        c.others.append(job)
        os.kill(frozen, signal.SIGSTOP)
        try:
            time.sleep(35)
            job.stdin.write("\n")
            job.stdin.flush()
            if not CONTROL:
                haproxy, config = shutil.which("haproxy") or "/usr/sbin/haproxy", os.path.join(c.tmp, "haproxy.cfg")
                c.others.append(subprocess.Popen([haproxy, "-db", "-f", config, "-sf", str(old.pid)], stderr=subprocess.DEVNULL))
            failures = job.communicate(timeout=70)[0].splitlines()
        finally:
            os.kill(frozen, signal.SIGCONT)
        return not failures, f"{len(failures)} of 50 commits failed, with one gateway healthy: {sorted(set(failures))}"


if __name__ == "__main__":
    main(test)
