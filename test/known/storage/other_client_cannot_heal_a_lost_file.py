"""A lost file that the JavaScript client had uploaded cannot be uploaded again with `hf upload`.

That client cuts files into other chunks than the others do, which gives another Xet hash. The hub takes the new bytes, keeps the lost
record, and refuses the commit. The manual says that uploading a lost file again with any client heals it.
With --control the first upload is by `hf upload` too."""

import os
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss
from rig.clients import node
from rig.stored import lost_paths, shards

UPLOAD = 'await hub.uploadFile({ ...repo, file: { path: "model.bin", content: await fs.openAsBlob(process.argv[1]) } });'


def test(c):
    repo, data = "admin/m", random.Random(1).randbytes(4 << 20)
    file = os.path.join(c.folder("up", {"model.bin": data}), "model.bin")
    c.api().create_repo(repo)
    if CONTROL:
        c.hf("upload", repo, file, "model.bin")
    else:
        node(c, UPLOAD, file)
    c.holders(repo, "model.bin")
    c.sim("drop-caches")
    for path in shards(c):
        os.remove(path)
    if not lost_paths(c):
        raise Missed("a cache has saved the file")

    again = c.hf("upload", repo, file, "model.bin", check=False)
    if again.returncode == 124:
        raise Missed("the upload did not end")
    lost = lost_paths(c)
    return not lost, f"the second upload exited {again.returncode}, and fsck calls these lost: {lost}; it said: {again.out[-300:]}"


main(may_miss(test), Cluster(*LEAST, "--host-lost-after=3s"))
