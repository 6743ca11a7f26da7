"""Two servers with the same host name and folder count as one, so `release --wait` exits 0 while one has failed.

Each runs in namespaces of its own, with its own disk at the same path, and they are in different sites and racks. Both machines
are called gpu-1. The second is frozen, or its reload fails. With --control they have different host names. It needs root."""

import os
import signal

from rig import CONTROL, LEAST, Cluster, main, until, wait
from rig.followers import looks, release


def test(c):
    repo, models = c.api().create_repo("admin/m").repo_id, c.path("models")
    os.mkdir(models)

    def push():
        return c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid

    def machine(host, site, reload):
        boot = f'hostname {host} && mount -t tmpfs -o size=32m none {models} && exec "$@"'
        child = c.spawn(
            [
                "unshare",
                "-u",
                "-m",
                "--propagation",
                "private",
                "sh",
                "-c",
                boot,
                "sh",
                c.binary,
                "pull",
                repo,
                "--revision=prod",
                "--follow",
                "--json",
                "--site=" + site,
                "--rack=" + site + "-1",
                "--exec=" + reload,
            ],
            HF_HUB_CACHE=models,
        )
        until("a first pull", lambda: '"commit"' in open(child.log).read())
        return child

    release(c, repo, "prod", push(), check=True)
    machine("gpu-1", "east", "sleep 3")
    west = machine("gpu-2" if CONTROL else "gpu-1", "west", "test ! -e " + c.path("broken"))
    wait(lambda: looks(c, repo, "prod")["live"]["states"].get("finished") == 2, 6)

    os.kill(west.pid, signal.SIGSTOP)
    frozen = release(c, repo, "prod", push(), "--wait")
    os.kill(west.pid, signal.SIGCONT)
    release(c, repo, "prod", "--wait")

    open(c.path("broken"), "w").close()
    failed = release(c, repo, "prod", push(), "--wait")
    until("the reload to fail", lambda: "--exec failed" in open(west.log).read())
    return bool(frozen.returncode and failed.returncode), (
        f"with one of two servers frozen --wait exited {frozen.returncode} ({frozen.out[-100:]}), "
        f"and with its reload failing {failed.returncode} ({failed.out[-100:]})"
    )


main(test, Cluster(*LEAST))
