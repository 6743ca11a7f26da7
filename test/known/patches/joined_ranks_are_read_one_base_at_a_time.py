"""Slow reads: once recoding has patched a file against the files of many ranks, each cold read asks for their tables one by one.

Sixty ranks push their experts as one step. The next step is uploaded as one file, and is recoded. Hosts answer in 100 ms. A cold
download of it, and a cold read of one tensor, must not take many times as long as for a plain file of the same size.
With --control, there are four ranks."""

import time

from rig import BIN, CONTROL, LEAST, Cluster, RigError, finish, main, say, wait, weights
from rig.stored import gc, patched
from rig.weights import cut, save, step

REPO, PATH, LAYERS, EXPERTS, EACH = "admin/m", "model.safetensors", 32, 60, 32 << 10
RANKS = 4 if CONTROL else EXPERTS


def cold(c, read):
    """Returns the shorter time of two cold reads."""
    times = []
    for _ in range(2):
        c.sim("drop-caches")
        began = time.time()
        read()
        times.append(time.time() - began)
    return min(times)


def times(c, repo, data):
    def tensor():
        at = len(data) // 2
        if c.get(repo, PATH, headers={"Range": f"bytes={at}-{at + EACH - 1}"}) != (206, data[at : at + EACH]):
            raise RigError("a range was not served")

    def whole():
        if c.get(repo, PATH) != (200, data):
            raise RigError("the file was not served")

    return cold(c, whole), cold(c, tensor)


def test(c):
    names = [f"layers.{layer:02}.experts.{e:02}.weight" for layer in range(LAYERS) for e in range(EXPERTS)]
    data = weights.first(len(names) * EACH)
    c.api().create_repo(REPO)
    tensors = cut(names, data)
    folders = [
        c.folder(f"rank-{r}", {f"rank-{r}.safetensors": save([t for i, t in enumerate(tensors) if i % EXPERTS * RANKS // EXPERTS == r])})
        for r in range(RANKS)
    ]
    for rank in [c.spawn([BIN, "push", REPO, folder, "--part", f"{r}/{RANKS}", "--step", "1"]) for r, folder in enumerate(folders)]:
        if (result := finish(rank))[0] != 0:
            raise RigError("a rank failed: " + result[1][-300:])

    joined, plain = save(cut(names, step(data, 0))), weights.safetensors(weights.first(len(data), 1))
    c.hf("upload", REPO, c.folder("joined", {PATH: joined}), ".", "--delete", "rank-*")
    c.push("admin/plain", PATH, plain)
    c.placed()
    gc(c)  # Recoding follows each pass.
    say("stored as a patch:", wait(lambda: any(patched(c, REPO, PATH)), 30))
    c.placed()

    c.sim("set", "--latency", "100ms", "host")
    (whole, tensor), (plain_whole, plain_tensor) = times(c, REPO, joined), times(c, "admin/plain", plain)
    return whole < 4 * plain_whole + 2 and tensor < 4 * plain_tensor + 2, (
        f"a cold download takes {whole:.1f} s, against {plain_whole:.1f} for a plain file, and one tensor {tensor:.1f} s, against {plain_tensor:.1f}"
    )


main(test, Cluster(*LEAST, "--gateway-memory=8GiB"))
