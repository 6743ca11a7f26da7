"""Once another client has healed a lost file, the first client can no longer heal the later version that shares its chunks.

The JavaScript client sent both versions, and the first one's bundle loses its shards. The user has only the first version, and sends
it with `hf upload`, which heals it alone. The manual says that the other follows if the client cuts the same chunks as at first.
So the user sends it with the JavaScript client too. With --control only that client sends it."""

import os
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, wait
from rig.clients import node
from rig.stored import lost_paths, shards_of

UPLOAD = "await hub.uploadFile({ ...repo, file: { path: process.argv[2], content: await fs.openAsBlob(process.argv.slice(1).join('/')) } });"


def test(c):
    repo, draw = "admin/m", random.Random(1)
    first = draw.randbytes(4 << 20)
    folder = c.folder("up", {"rows-1.bin": first, "rows-2.bin": first + draw.randbytes(300_000)})
    c.api().create_repo(repo)
    for path in ("rows-1.bin", "rows-2.bin"):
        node(c, UPLOAD, folder, path)
        c.holders(repo, path)
    shared = c.bundles(repo, "rows-1.bin")[0]["generation"]
    c.sim("drop-caches")
    for path in shards_of(c, shared):
        os.remove(path)
    if lost_paths(c) != ["rows-1.bin", "rows-2.bin"]:
        raise Missed("the versions share no bundle, or a cache has saved it")

    if not CONTROL:
        c.hf("upload", repo, os.path.join(folder, "rows-1.bin"), "rows-1.bin", check=False)
    node(c, UPLOAD, folder, "rows-1.bin")
    wait(lambda: not lost_paths(c), 10, 2)
    lost = lost_paths(c)
    return not lost, f"the first client has uploaded the first version again, and fsck calls these lost: {lost}"


main(may_miss(test), Cluster(*LEAST, "--host-lost-after=3s"))
