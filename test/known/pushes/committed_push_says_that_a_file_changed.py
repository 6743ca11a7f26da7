"""A push that has been committed fails with "changed during the push", which the manual says commits nothing.

The commit's answer is lost, and the trainer has meanwhile deleted the folder. The second try reads the small files again, and never asks the hub.
--control loses the answer, and keeps the folder."""

import shutil

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.proxies import client_proxy
from rig.weights import tensors


def test(c):
    out, lost = c.folder("out", {"model.safetensors": tensors(), "config.json": b"{}"}), []

    def is_answered(_, path):
        if lost or "/part/" not in path:
            return True
        lost.append(path)
        if not CONTROL:
            shutil.rmtree(out)
        return False

    r = c.granary("push", "admin/run", out, endpoint=client_proxy(c.endpoint, after=is_answered), check=False)
    if not lost:
        raise RigError("no answer was lost: " + r.out)
    made = c.get("admin/run", "model.safetensors")[0] == 200
    right = made == (r.returncode == 0) or "committed" in r.out
    return right, f"the commit was {'' if made else 'not '}made, and the push exited {r.returncode}: {r.out[-150:]}"


main(test, Cluster(*LEAST))
