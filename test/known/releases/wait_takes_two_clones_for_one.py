"""Two cloned servers follow a tag, each with a disk of its own at the same path. The first freezes just before the second starts.
`release --wait` must not exit 0 while that one lacks the release.

With --control each has a --name. It needs root."""

import os
import signal

from rig import CONTROL, LEAST, Cluster, main, may_miss, until
from rig.followers import looks, release


def test(c):
    repo, models = c.api().create_repo("admin/m").repo_id, c.path("models")
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)
    os.mkdir(models)

    def server(name):
        machine = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=32m none "$0" && exec "$@"', models]
        pull = [c.binary, "pull", repo, "--revision=prod", "--follow", "--json", "--no-peers", "--name=" + (name if CONTROL else "gpu")]
        child = c.spawn(machine + pull, HF_HUB_CACHE=models)
        until("a first pull", lambda: first in open(child.log).read() and looks(c, repo, "prod")["live"]["states"].get("finished"))
        return child

    server("gpu-1").send_signal(signal.SIGSTOP)
    server("gpu-2")
    r = release(c, repo, "prod", second, "--wait", "--timeout=10s")
    return r.returncode != 0, f"--wait exited {r.returncode} for a release that one of two servers lacks: {r.out[-200:]}"


main(may_miss(test), Cluster(*LEAST))
