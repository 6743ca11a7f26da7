"""A follower can open no more files while commits go on. Right: it waits, or exits with the reason. --control leaves its limit alone."""

import base64
import json
import os
import re
import resource
import time

import rig


def commit(c, n):
    files = [{"path": f"{n}/{i}.txt", "encoding": "base64", "content": base64.b64encode(os.urandom(500).hex().encode()).decode()} for i in range(500)]
    lines = [{"key": "header", "value": {"summary": str(n)}}, *({"key": "file", "value": f} for f in files)]
    body = "\n".join(map(json.dumps, lines)).encode()
    return rig.http(c.endpoint() + "/api/models/admin/m/commit/main", c.token, body, headers={"Content-Type": "application/x-ndjson"})[0]


def scenario(c):
    c.setup()
    c.python("api.create_repo('m')")
    leader = c.leader()
    follower = next(n for n in c.names("control") if n != leader)
    if not rig.CONTROL:
        resource.prlimit(c.procs[follower].pid, resource.RLIMIT_NOFILE, (3, 3))
    landed, until = 0, time.time() + 40
    while c.procs[follower].poll() is None and landed < 60 and time.time() < until:
        landed += commit(c, landed) == 200
    panic = re.search(r"(?m)^panic: .*", c.log(follower))
    return not panic, f"after {landed} commits, the follower's log has " + (panic[0] if panic else "no panic")


rig.main(scenario, hosts=1)
