"""The follower is a container's first process. Its --exec stops the model's server, waits until that has gone, and starts another.
Nobody reaps the old server, so the script waits until --exec-timeout with no server running.

--control puts a shell before the follower, which reaps. It needs the right to make a PID namespace."""

import subprocess

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow
from rig.trainers import model

RELOAD = """
if [ -f "$HF_HOME/pid" ]; then
    kill $(cat "$HF_HOME/pid")
    while kill -0 $(cat "$HF_HOME/pid") 2> /dev/null; do sleep 0.2; done
fi
sleep 200 & echo $! > "$HF_HOME/pid"
"""


def test(c):
    repo, container = "admin/chat", ["unshare", "--pid", "--fork", "--kill-child"]
    subprocess.run([*container, "true"], check=True)
    c.granary("push", repo, model(c, "step-1"))
    c.granary("release", repo, "prod", "main")
    follow(c, repo, "--exec", RELOAD, "--exec-timeout=20s", before=container + ["bash", "-c", '"$@" & wait', "init"] * CONTROL)
    c.granary("push", repo, model(c, "step-2"))
    r = c.granary("release", repo, "prod", "main", "--wait", check=False)
    return r.returncode == 0, f"--wait exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*LEAST))
