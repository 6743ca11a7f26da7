"""`granary release REPO prod main` fails with "404 RevisionNotFound" if main is squashed while the hub checks it.

main exists all the time, with the same files. Slow hosts make the check last, since it reads the index of shards.
With --control the squash comes first."""

import json
import time

from rig import CONTROL, SMALL, Cluster, Missed, RigError, finish, main


def test(c):
    def squash():
        if (answer := c.http("/api/models/admin/m/super-squash/main", {"message": "Squash"}))[0] != 200:
            raise RigError(f"the squash failed: {answer}")

    index = json.dumps({"weight_map": {f"layers.{i}.weight": "model-00001-of-00001.safetensors" for i in range(300)}}).encode()
    c.granary("push", "admin/m", c.folder("out", {"model.safetensors.index.json": index, "model-00001-of-00001.safetensors": bytes(9000)}))
    c.placed()
    c.sim("set", "host", "--latency", "2s")
    c.sim("drop-caches")
    if CONTROL:
        squash()
    release = c.spawn([c.binary, "release", "admin/m", "prod", "main"])
    time.sleep(1.5)
    if not CONTROL:
        if release.poll() is not None:
            raise Missed("the release ended before the squash: " + finish(release)[1])
        squash()
    code, said = finish(release)
    return code == 0 and c.get("admin/m", "model.safetensors.index.json", "prod") == (200, index), f"the release exited {code}: {said}"


main(test, Cluster(*SMALL))
