"""The Rust client uploads with create_pr, and the answer to its commit is lost. It sends the commit again, which opens a second
pull request. With --control the answer arrives."""

import os
import threading

from rig import CONTROL, LEAST, Cluster, main
from rig.hub import VENVS
from rig.proxies import client_proxy


def test(c):
    c.api().create_repo("admin/m")
    file, once = os.path.join(c.folder("up", {"config.json": b"{}"}), "config.json"), threading.Lock()

    def after(_, path):
        return CONTROL or "/commit/" not in path or not once.acquire(blocking=False)

    c.run([VENVS + "/rust/bin/rust-client", "propose", "admin/m", file, "config.json"], endpoint=client_proxy(c.endpoint, after=after))
    opened = [d.num for d in c.api().get_repo_discussions("admin/m")]
    return len(opened) == 1, f"one upload has opened the pull requests {opened}"


main(test, Cluster(*LEAST, "--hosts=0"))
