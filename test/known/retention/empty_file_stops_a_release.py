"""A sound model is not released, and its branch's follower stays behind, if any folder has an empty file that ends in .bin.

A small Chroma index has such a file, link_lists.bin. --control gives it four bytes."""

import os

from rig import BIN, CONTROL, SMALL, Cluster, main, until, wait


def test(c):
    repo, served = "admin/run", c.path("served")
    c.granary("push", repo, c.folder("job", {"pytorch_model.bin": os.urandom(300_000)}))
    follower = c.spawn([BIN, "pull", repo, "--follow", "--local-dir", served])
    until("the first pull", lambda: os.path.exists(served + "/pytorch_model.bin"))
    files = {"pytorch_model.bin": os.urandom(300_000), "index/link_lists.bin": bytes(4 if CONTROL else 0)}
    c.hf("upload", repo, c.folder("job", files), ".")
    release = c.granary("release", repo, "prod", "main", check=False)
    switched = wait(lambda: os.path.exists(served + "/index/link_lists.bin"), 15)
    said = open(follower.log).read().strip().splitlines()[-1:]
    return release.returncode == 0 and switched, f"the release exited {release.returncode}: {release.out}; the follower switched: {switched}, {said}"


main(test, Cluster(*SMALL))
