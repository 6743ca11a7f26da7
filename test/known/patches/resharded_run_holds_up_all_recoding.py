"""Recoding a resharded file reads its base from the hosts one chunk at a time, and every other repository waits for that.

A 72 MB adapter is dealt to four ranks, which each upload their file of the next step. No stager has the base by now, and hosts answer in
100 ms. Another repository has a 1 MB step that needs recoding too, and must get it within 100 s. With --control, each rank has
a contiguous quarter of the tensors."""

import time

from rig import CONTROL, LEAST, Cluster, Missed, main, wait, weights
from rig.stored import gc, patched
from rig.weights import cut, save, step

RANKS, EACH = 4, 12 << 10


def test(c):
    names = sorted(
        f"layers.{layer}.experts.{e}.{p}_proj.lora_{x}.weight" for layer in range(8) for e in range(128) for p in ("gate", "up", "down") for x in "AB"
    )
    data = weights.first(len(names) * EACH)
    c.push("admin/moe", "adapter.safetensors", save(cut(names, data)))
    tensors, n = cut(names, step(data, 0, 0.1)), len(names) // RANKS
    for rank in range(RANKS):
        c.push("admin/moe", f"rank-{'abcd'[rank]}.safetensors", save(tensors[rank * n : (rank + 1) * n] if CONTROL else tensors[rank::RANKS]))

    small = weights.first(1 << 20, 1)  # Its second step has another order, so only recoding can find its base.
    c.push("admin/other", "m.safetensors", save(cut(names[:64], small)))
    c.push("admin/other", "m.safetensors", save(cut(names[:64], step(small, 1))[::-1]))
    c.placed()
    if any(patched(c, "admin/other", "m.safetensors")):
        raise Missed("the small step needs no recoding")

    c.sim("drop-caches")
    c.sim("set", "--latency", "100ms", "host")
    gc(c)  # Recoding follows each pass.
    began = time.time()
    is_recoded = wait(lambda: any(patched(c, "admin/other", "m.safetensors")), 100, 2)
    done = sum(any(patched(c, "admin/moe", f"rank-{r}.safetensors")) for r in "abcd")
    return (
        is_recoded,
        f"after {time.time() - began:.0f} s, {done} of {RANKS} ranks' files are patches, and the other repository's step is {'' if is_recoded else 'not '}recoded",
    )


main(test, Cluster(*LEAST, "--stager-memory=4GiB"))
