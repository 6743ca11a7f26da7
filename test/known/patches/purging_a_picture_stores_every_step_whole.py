"""Purging a small file that was uploaded beside the weights turns every step's patch into a whole copy, for good.

Ten steps of an 8 MB adapter are uploaded by `hf upload`, each with a picture of 100 kB. The pictures are then purged, and no weights.
Six graces and many passes later, the hosts must not hold much more than before. With --control, each picture is uploaded by itself."""

import random

from rig import CONTROL, LEAST, Cluster, Missed, main, say, wait, weights
from rig.stored import gc, on_hosts, passes, patched, purge
from rig.weights import step

REPO, PATH, STEPS, GRACE = "admin/m", "adapter_model.safetensors", 10, 3


def test(c):
    data, commits = weights.first(8 << 20), []
    for i in range(STEPS):
        folder = c.folder("step", {PATH: weights.safetensors(data), "samples.png": random.Random(f"picture {i}").randbytes(100_000)})
        for only in [PATH, "samples.png"] if CONTROL else ["*"]:
            c.hf("upload", REPO, folder, ".", "--include", only, home="pusher")
        commits.append(c.api().repo_info(REPO).sha)
        c.placed()
        data = step(data, i)

    def patches():
        return sum(any(patched(c, REPO, PATH, commit)) for commit in commits)

    passes(c, 3, GRACE / 2 + 0.2)
    if not wait(lambda: patches() == STEPS - 1, 30):
        raise Missed("the steps were not stored as patches")
    before = on_hosts(c)
    say(f"the hosts hold {before:.0f} MB")

    purge(c, REPO, lambda f: f.filename == "samples.png")
    passes(c, 12, GRACE / 2)
    is_small = wait(lambda: gc(c) and on_hosts(c) < 2 * before, 30, GRACE)  # Recoding follows each pass.
    return (
        is_small,
        f"after the pictures were purged the hosts hold {on_hosts(c):.0f} MB, against {before:.0f}, and {patches()} of {STEPS} steps are patches",
    )


main(test, Cluster(*LEAST, f"--gc-grace={GRACE}s"))
