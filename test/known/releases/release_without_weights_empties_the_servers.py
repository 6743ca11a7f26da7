"""A run pushes to a branch, so main has only .gitattributes. The manual's `granary release REPO prod main --wait` exits 0, and
the follower deletes the model from its folder.

--control releases the run's branch."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow
from rig.trainers import model


def test(c):
    repo = "admin/chat"
    c.granary("push", repo, model(c, "step-1"), "--revision=run-7")
    c.granary("release", repo, "prod", "run-7")
    follow(c, repo, "--local-dir", c.path("served"))
    c.granary("push", repo, model(c, "step-2"), "--revision=run-7")
    r = c.granary("release", repo, "prod", "run-7" if CONTROL else "main", "--wait", check=CONTROL)
    names = sorted(set(os.listdir(c.path("served"))) - {".cache"})
    return "model.safetensors" in names, f"release exited {r.returncode} with {r.out[-100:]!r}, and the server has {names}"


main(test, Cluster(*LEAST))
