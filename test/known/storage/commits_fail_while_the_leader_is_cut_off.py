"""Commits get a 503 in the seconds after the leader has lost its route to the stagers, before it steps aside.

Right: they wait, as they do while there is no leader. --control cuts off a follower.
"""

import os
import subprocess

import rig

PUSH = """
import os, sys, time
from huggingface_hub import upload_file
until = time.time() + 20
while time.time() < until:
    try:
        upload_file(path_or_fileobj=os.urandom(50_000), path_in_repo=sys.argv[1], repo_id="admin/m")
        print("pushed", flush=True)
    except Exception as e:
        print("failed:", " ".join(str(e).split())[-200:], flush=True)
    time.sleep(0.1)
"""


def test(c):
    c.start("--gateways", "1")
    c.hf("upload", "admin/m", c.file("first.bin", 50_000)[0])
    python = os.path.join(rig.ROOT, ".venv", "current", "bin", "python")
    c.children += [subprocess.Popen([python, "-c", PUSH, f"{i}.bin"], env=c.hf_env(), stdout=subprocess.PIPE, text=True) for i in range(3)]
    for child in c.children:
        child.stdout.readline()
    leader = c.status()["leader"]
    cut = next(name for name in c.names("control") if (name == leader) != rig.CONTROL)
    c.sim("partition", cut, "--from", ",".join(c.names("stager")))
    lines = [line for child in c.children for line in child.communicate(timeout=70)[0].splitlines()]
    if failed := [line for line in lines if line != "pushed"]:
        return False, f"{len(failed)} of {len(lines)} pushes {failed[0]}"
    return True, f"all {len(lines)} pushes succeeded"


rig.main(test)
