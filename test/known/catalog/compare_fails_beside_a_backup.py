"""A control node pauses for a moment during a backup. `granary control compare` then says that there is no answer from it, though it runs again.

The backup's check goes on as soon as three nodes agree, so the late node hashes all those ranges at once, beside the one that the command
asks for. It keeps only the digest that it finished last, which can replace the wanted one before that is fetched.

Right: the command succeeds. --control has the same pause, and no backup.
"""

import base64
import json
import os
import signal
import time

from rig import CONTROL, Deployment, RigError, finish, main, may_miss


def fill(c, folder):
    """Adds 4 MB of small files, which the catalog keeps itself."""
    lines = [{"key": "header", "value": {"summary": folder}}]
    for i in range(1000):
        content = base64.b64encode(os.urandom(1950).hex().encode()).decode()
        lines.append({"key": "file", "value": {"path": f"{folder}/{i}.txt", "encoding": "base64", "content": content}})
    body = "\n".join(map(json.dumps, lines)).encode()
    status, said = c.http("/api/models/admin/m/commit/main", body, headers={"Content-Type": "application/x-ndjson"})
    if status != 200:
        raise RigError(f"the commit got {status}: {said[:200]}")


@may_miss
def test(c):
    c.setup()
    c.api().create_repo("admin/m")
    for i in range(13):
        fill(c, f"part-{i}")
    leader, end = c.leader(), time.time() + 30
    late = c.procs[next(name for name in c.names("control") if name != leader)]
    while time.time() < end:
        late.send_signal(signal.SIGSTOP)
        if CONTROL:
            time.sleep(2)
        else:
            c.backup()
        compare = c.spawn([c.binary, "control", "compare"])
        time.sleep(0.3)
        late.send_signal(signal.SIGCONT)
        said = finish(compare)[1]
        # On a busy machine a node can really take 5 s for one range. All ranges then take over 2 s.
        if "no answer from" in said and c.granary("control", "compare", check=False, timeout=2).returncode == 0:
            return False, said
    return True, "no comparison missed a node that had answered"


main(test, Deployment(hosts=30))
