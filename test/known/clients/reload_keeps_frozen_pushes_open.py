"""A gateway freezes under pushes, and 3 s later the operator takes it out of haproxy.cfg and reloads. The pushes that it
had are then never closed, and hang. --control leaves out the reload: they are closed within 31 s."""

import os
import re
import signal
import time

from rig import CONTROL, Cluster, RigError, main, python
from rig.proxies import HAPROXY, haproxy

JOB = """
import sys, time
from huggingface_hub import HfApi
api = HfApi()
repo = api.create_repo(sys.argv[1]).repo_id
while True:
    try:
        api.upload_file(repo_id=repo, path_in_repo='step.txt', path_or_fileobj=str(time.time()).encode())
    except Exception:
        pass
    open(sys.argv[2], 'w').write('a call has ended')
    time.sleep(0.2)
"""


def test(c):
    endpoint = haproxy(c)
    old, marks = c.children[-1], [c.path(f"mark{i}") for i in range(4)]
    for i, mark in enumerate(marks):
        c.spawn(python(JOB, f"m{i}", mark), endpoint=endpoint)
    for _ in range(300):
        if all(map(os.path.exists, marks)):
            break
        time.sleep(0.1)
    else:
        raise RigError("the pushes did not begin")

    def waiting(seconds):
        return sum(time.time() - os.path.getmtime(mark) > seconds for mark in marks)

    frozen = c.pid("gateway-0")
    os.kill(frozen, signal.SIGSTOP)
    try:
        time.sleep(3)
        if not CONTROL:
            config = c.path("haproxy.cfg")
            text = re.sub(r" *server gateway-0 .*\n", "", open(config).read())
            open(config, "w").write(text)
            c.spawn([HAPROXY, "-db", "-f", config, "-sf", str(old.pid)])
        time.sleep(7)
        caught = waiting(8)
        if not caught or c.children[-1].poll() is not None:
            raise RigError("no push was on the frozen gateway, or the reload failed")
        time.sleep(80)
        hung = waiting(85)
    finally:
        os.kill(frozen, signal.SIGCONT)
    return not hung, f"{caught} of 4 pushes were on the frozen gateway, and {hung} still hang after 90 s"


main(test, Cluster())
