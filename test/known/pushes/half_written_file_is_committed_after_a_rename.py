"""A file that grows during a push is committed cut short, with exit 0, if the trainer then renames it or its folder.

The trainer saves into tmp-checkpoint-5/ and renames that when it is done. The push lists and reads the file while it is half written.
The trainer finishes and renames while the hub checks the upload. A proxy that changes nothing gives the script that moment.
--control finishes the file, and does not rename it."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.proxies import client_proxy
from rig.weights import tensors


def test(c):
    whole, name, finished = tensors(2 << 20), "tmp-checkpoint-5/model.safetensors", []
    out = c.folder("out", {name: whole[: 1 << 20]})

    def finish_saving(_, path):
        if path.endswith("/shards") and not finished:
            finished.append(True)
            with open(f"{out}/{name}", "ab") as f:
                f.write(whole[1 << 20 :])
            if not CONTROL:
                os.rename(out + "/tmp-checkpoint-5", out + "/checkpoint-5")

    r = c.granary("push", "admin/run", out, endpoint=client_proxy(c.endpoint, finish_saving), check=False)
    status, body = c.get("admin/run", name)
    if status == 200 and body != whole:
        return False, f"the push exited {r.returncode}, and committed {len(body)} of the file's {len(whole)} bytes"
    return True, "no cut file was committed: " + r.out[-150:]


main(test, Cluster(*LEAST))
