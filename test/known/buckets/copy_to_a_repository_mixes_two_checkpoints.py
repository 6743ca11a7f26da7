"""`hf cp hf://buckets/.../latest/ hf://REPO/` exits 0 with a commit that has one step's weights and another step's small files.

A trainer overwrites latest/ again and again, each time in one batch, while the folder is copied. There is no proxy and no fault.
Each commit must have the files of one batch; a copy that fails and commits nothing is right too. With --control the trainer
pauses during each copy.
"""

import os
import threading
import time

from rig import CONTROL, LEAST, Cluster, Missed, main

SMALL_FILES = ["config.json", "model.safetensors.index.json", "scheduler.pt", "trainer_state.json", *(f"rng_state_{i}.pth" for i in range(8))]
FILL = {"model.safetensors": os.urandom(300_000), **{name: name.encode() for name in SMALL_FILES}}


def test(c):
    api, turn, done = c.api(), threading.Lock(), threading.Event()
    api.create_bucket("admin/runs")
    api.create_repo("admin/model")

    def save(step):
        api.batch_bucket_files("admin/runs", add=[(b"%08d" % step + fill, "latest/" + name) for name, fill in FILL.items()])

    def train():
        for step in range(1, 1000):
            if done.wait(0.3):
                return
            with turn:
                save(step)

    save(0)
    trainer, copies, end = threading.Thread(target=train), 0, time.time() + (30 if CONTROL else 150)
    trainer.start()
    try:
        while time.time() < end:
            with turn if CONTROL else threading.Lock():
                r = c.hf("cp", "hf://buckets/admin/runs/latest/", "hf://admin/model/", check=False)
            if r.returncode == 0:
                copies += 1
                steps = {name: int(c.get("admin/model", name)[1][:8]) for name in FILL}
                if len(set(steps.values())) > 1:
                    return False, f"copy {copies} exited 0, and its commit has files of these steps: {steps}"
    finally:
        done.set()
        trainer.join()
    if not copies:
        raise Missed("no copy succeeded: " + r.out[-300:])
    return True, f"each of {copies} copies had the files of one step"


main(test, Cluster(*LEAST))
