"""Half of an `hf upload` passes for whole if another large upload of the same user ends meanwhile.

A job uploads its folder of 300 samples again, of which only the last has changed. Between that upload's two commits, the first
250 of 300 new shards are committed. `granary release` must refuse main, which has 250 new shards and 50 old ones.
With --control another user uploads the samples."""

import json
import threading

from rig import CONTROL, LEAST, Cluster, Missed, RigError, finish, hf, main
from rig.proxies import client_proxy
from rig.weights import one_tensor

SHARDS = [f"model-{i + 1:05}-of-00300.safetensors" for i in range(300)]


def test(c):
    c.granary("org", "add", "lab")
    repo, ann, bob = "lab/m", c.user("ann", "lab"), c.user("bob", "lab")

    def checkpoint(step):
        index = json.dumps({"weight_map": {name: name for name in SHARDS}}).encode()
        return c.folder("checkpoint", {"model.safetensors.index.json": index, **{name: one_tensor(bytes([step]) * 64, name) for name in SHARDS}})

    def upload_until_its_second_commit(token, *args):
        commits, waits, goes_on = [], threading.Event(), threading.Event()

        def before(_, path):
            if "/commit/" in path:
                commits.append(path)
                if len(commits) == 2:
                    waits.set()
                    goes_on.wait(200)

        child = c.spawn(hf("upload", repo, *args), token=token, endpoint=client_proxy(c.endpoint, before))
        if not waits.wait(60):
            raise Missed("the upload has no second commit: " + finish(child, 1)[1][-300:])
        return child, goes_on

    samples = c.folder("samples", {f"{i:03}.txt": b"sample %d" % i for i in range(300)})
    c.hf("upload", repo, checkpoint(1), token=ann)
    c.hf("upload", repo, samples, "samples", token=ann)
    c.folder("samples", {"299.txt": b"a newer sample"})
    other, goes_on = upload_until_its_second_commit(bob if CONTROL else ann, samples, "samples")
    upload_until_its_second_commit(ann, checkpoint(2))
    goes_on.set()
    if finish(other)[0] != 0:
        raise RigError("the samples' upload failed")
    steps = [c.get(repo, name, token=ann)[1][-1] for name in SHARDS]
    if len(set(steps)) == 1:
        return True, "main has the shards of one step"
    r = c.granary("release", repo, "prod", "main", token=ann, check=False)
    return r.returncode != 0, f"main has {steps.count(2)} new shards and {steps.count(1)} old ones; the release exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*LEAST))
