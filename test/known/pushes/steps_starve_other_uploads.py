"""docs/architecture.md: with staging full, users share the room equally. But the packs of pushed steps join no gateway's line, and may use the room that
large uploads must leave free. While one job's patches come as fast as the hosts take them, another user's upload of 20 MB waits for minutes.
--control has the job send as many bytes, but as new files and not as patches."""

import os
import threading

from rig import CONTROL, SMALL, Cluster, Missed, finish, main, may_miss, say, wait, weights
from rig.calls import timed
from rig.nodes import metric

SIZE, UPLOAD, PATIENCE = 32 << 20, 20 << 20, 110
LOW_BITS = bytes(i & 7 for i in range(256))


def next_step(first):
    if CONTROL:
        return {"state.dat": os.urandom(SIZE // 3)}
    data, low = bytearray(first), int.from_bytes(first[::2]) ^ int.from_bytes(os.urandom(SIZE // 2).translate(LOW_BITS))
    data[::2] = low.to_bytes(SIZE // 2)
    return {"model.safetensors": weights.safetensors(bytes(data))}  # Its patch takes about a quarter, as after 20 steps at 3e-4.


def test(c):
    ann, bob, first, steps, over = c.user("ann"), c.user("bob"), weights.first(SIZE), [], threading.Event()
    c.granary("push", "ann/run", c.folder("out1", {"model.safetensors": weights.safetensors(first)}), token=ann, home="ann")
    c.placed()
    c.sim("set", "host", "--bandwidth=400kB")  # 4 MB of data a second

    def train():
        while not over.is_set():
            folder = c.folder(f"out{len(steps) % 2}", next_step(first))
            steps.append(timed(lambda: finish(c.spawn([c.binary, "push", "ann/run", folder], token=ann, home="ann"), 120)[0]))

    def staged():
        return max(n["used_bytes"] for n in c.status()["nodes"] if n["role"] == "stager")

    trainer = threading.Thread(target=train, daemon=True)
    trainer.start()
    if not wait(lambda: staged() > 140 << 20, 80, 1):
        over.set()
        trainer.join()
        raise Missed("the steps came too slowly to fill staging")
    say(f"staging is nearly full after {len(steps)} steps")
    before, folder = len(steps), c.folder("bob", {"data.parquet": os.urandom(UPLOAD)})
    packed = metric(c, c.names("stager"), 'granary_packed_bytes_total{of="patches"}')
    upload, took = timed(lambda: c.hf("upload", "bob/data", folder, token=bob, check=False, timeout=PATIENCE))
    packed = metric(c, c.names("stager"), 'granary_packed_bytes_total{of="patches"}') - packed
    meanwhile = steps[before:]
    over.set()
    c.sim("reset", "host")
    trainer.join()
    fair = upload.returncode == 0 and len(meanwhile) < 20  # Twenty steps have seven times the upload's bytes.
    return fair, (
        f"bob's upload of {UPLOAD >> 20} MiB {'ended' if upload.returncode == 0 else 'had not ended'} after {took:.0f} s. Meanwhile ann committed "
        f"{sum(code == 0 for code, _ in meanwhile)} steps, with {packed / 2**20:.0f} MiB of patches; her slowest took {max([s for _, s in meanwhile], default=0):.0f} s"
    )


main(may_miss(test), Cluster(*SMALL, "--staging-size=200MiB"))
