"""Space: a patch that cleanup stores whole is never compressed again, so purging a version can multiply what the hosts hold.

Two versions of weights with 97% zeros are pushed, and the first is purged. The one that is left must not take much more than
both did. With --control, the second is purged instead."""

import hashlib
import random

from rig import CONTROL, LEAST, Cluster, Missed, main, wait, weights
from rig.stored import gc, on_hosts, passes, patched, purge
from rig.weights import step

REPO, PATH, SIZE, GRACE = "admin/m", "model.safetensors", 32 << 20, 2


def test(c):
    mask = bytearray(SIZE)
    mask[0::2] = mask[1::2] = random.Random("mask").randbytes(SIZE // 2).translate(bytes(255 * (i < 8) for i in range(256)))
    dense = weights.first(SIZE)
    files = [
        weights.safetensors((int.from_bytes(d, "little") & int.from_bytes(mask, "little")).to_bytes(SIZE, "little"))
        for d in (dense, step(dense, 0, 0.1))
    ]
    for i, data in enumerate(files):
        c.granary("push", REPO, c.folder(f"step-{i}", {PATH: data}), home="pusher")
        c.placed()
    if not all(patched(c, REPO, PATH)):
        raise Missed("the second version was not stored as a patch")
    before = on_hosts(c)

    gone = hashlib.sha256(files[CONTROL]).hexdigest()
    purge(c, REPO, lambda f: f.file_oid == gone)
    passes(c, 12, GRACE / 2)
    is_small = wait(lambda: gc(c) and on_hosts(c) < 2 * before, 15, GRACE)
    return is_small, f"the hosts held {before:.0f} MB for two versions, and hold {on_hosts(c):.0f} MB for one"


main(test, Cluster(*LEAST, f"--gc-grace={GRACE}s"))
