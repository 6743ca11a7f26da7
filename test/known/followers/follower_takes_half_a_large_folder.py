"""A follower of a branch switches to part of an upload whose end the hub cannot see.

upload_large_folder replaces 300 shards, and its second commit is held up. The follower must not announce a mix of two steps.
--control uses upload_folder."""

import threading

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, python, wait
from rig.followers import follow_alone
from rig.proxies import client_proxy
from rig.script import read
from rig.weights import one_tensor

SHARDS = [f"model-{i + 1:05}-of-00300.safetensors" for i in range(300)]


def test(c):
    repo, commits, waits = "admin/m", [], threading.Event()

    def checkpoint(step):
        return c.folder(f"step-{step}", {name: one_tensor(bytes([step]) * 64, name) for name in SHARDS})

    def before(_, path):
        if "/commit/" in path:
            commits.append(path)
            if len(commits) > 1:
                waits.set()
                threading.Event().wait(200)

    c.hf("upload", repo, checkpoint(1))
    lines = follow_alone(c, repo)
    call = "upload_folder" if CONTROL else "upload_large_folder"
    job = c.spawn(
        python(f"api.{call}(repo_id={repo!r}, folder_path={checkpoint(2)!r}, repo_type='model')", release="1.32"),
        endpoint=client_proxy(c.endpoint, before),
    )
    if not waits.wait(120):
        raise Missed("the upload has no second commit: " + finish(job, 1)[1][-300:])
    wait(lambda: len(lines()) > 1, 15)
    steps = [read(lines()[-1]["path"], name)[-1] for name in SHARDS]
    return len(set(steps)) == 1, f"the follower serves {steps.count(2)} new shards and {steps.count(1)} old ones"


main(test, Cluster(*LEAST))
