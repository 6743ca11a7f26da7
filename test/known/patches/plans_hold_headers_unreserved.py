"""docs/limits.md: a gateway stays within its --memory. A request for patches' plans keeps the tensors of every file that the caller says it
holds, and reserves 512 bytes for each, however long its name. A reader may name one file 512 times. --control names it once."""

import hashlib
import struct

from rig import CONTROL, SMALL, Cluster, main, weights
from rig.nodes import memory

LIMIT = 1024


def test(c):
    header = b'{"%s": {"dtype": "U8", "shape": [8], "data_offsets": [0, 8]}}' % (b"\xe9" * 950_000)  # each such byte is decoded to three
    held, wanted = struct.pack("<Q", len(header)) + header + bytes(8), weights.safetensors(weights.first(2 << 20))
    c.push("admin/m", "old.safetensors", held)
    c.push("admin/m", "new.safetensors", wanted)
    ask = {
        "wanted": [{"sha256": hashlib.sha256(wanted).hexdigest(), "path": "new.safetensors"}],
        "held": [{"sha256": hashlib.sha256(held).hexdigest(), "path": "old.safetensors", "layout": "other"}] * (1 if CONTROL else 512),
    }
    status, _ = c.http("/api/pull/model/admin/m/plans", ask)
    peak = memory(c.pid(c.names("gateway")[0]))
    return peak <= LIMIT * 5 // 4, f"one request, answered with {status}, took a gateway with --memory={LIMIT}MiB to {peak} MiB"


main(test, Cluster(*SMALL))
