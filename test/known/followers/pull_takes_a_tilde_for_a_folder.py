"""`granary pull --local-dir=~/model` exits 0 and fills a folder called ~, since no shell expands that form. `hf download` fills the home.
--control uses `hf download`."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.trainers import model


def test(c):
    c.granary("push", "admin/m", model(c, "out"))
    run, command = (c.hf, "download") if CONTROL else (c.granary, "pull")
    run(command, "admin/m", "--local-dir=~/model", HOME=c.path("home"))
    filled = [name for name in ("home", "~") if os.path.exists(c.path(name, "model", "model.safetensors"))]
    return filled == ["home"], f"the {command} exited 0, and the model is under {filled}"


main(test, Cluster(*LEAST))
