"""After `hf auth login`, push and release work, but the command between them in docs/push.md, `granary retain`, finds no token.

--control sets HF_TOKEN."""

import subprocess

from rig import CONTROL, LEAST, Cluster, hf, main
from rig.trainers import model


def test(c):
    token = c.user("alice")
    env = c.env(token=token)
    if not CONTROL:
        del env["HF_TOKEN"]
    for command in hf("auth", "login", "--token", token), [c.binary, "push", "alice/chat", model(c, "step-1")]:
        subprocess.run(command, env=env, capture_output=True, timeout=90, check=True)
    r = subprocess.run([c.binary, "retain", "alice/chat", "--last=3"], env=env, capture_output=True, text=True, timeout=90, check=False)
    return r.returncode == 0, f"retain exited {r.returncode}: {r.stdout + r.stderr:.100}"


main(test, Cluster(*LEAST))
