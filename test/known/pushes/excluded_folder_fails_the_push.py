"""`granary push out --include 'checkpoint-200/*'` fails if the trainer deletes an older checkpoint's folder meanwhile.

No chosen file changes. The push walks every folder, chosen or not, and takes any error for fatal. `hf upload` passes over such folders.
The script tries up to 30 times, with a deletion that starts together with the push.
--control deletes the old folder first."""

import os
import shutil
import threading

from rig import CONTROL, LEAST, Cluster, main
from rig.weights import tensors


def test(c):
    for attempt in range(1, 31):
        data = tensors()
        out = c.folder("out", {"checkpoint-200/model.safetensors": data})
        for tensor in range(1000):  # a folder for each, as Orbax and zarr write them
            os.makedirs(f"{out}/checkpoint-100/layers.{tensor}")
        rotate = threading.Thread(target=shutil.rmtree, args=[out + "/checkpoint-100"])
        rotate.start()
        if CONTROL:
            rotate.join()
        r = c.granary("push", "admin/run", out, "--include=checkpoint-200/*", check=False)
        rotate.join()
        if r.returncode or c.get("admin/run", "checkpoint-200/model.safetensors") != (200, data):
            return False, f"push {attempt} exited {r.returncode}: {r.out.replace(out, 'out')[-200:]}"
    return True, "all 30 pushes were committed"


main(test, Cluster(*LEAST))
