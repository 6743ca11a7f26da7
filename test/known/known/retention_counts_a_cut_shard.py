"""`retain --last 2` must keep a job's last whole checkpoint while later ones have a shard that a full disk has cut short.

The job sends twelve shards in each commit. In the last two commits the twelfth has 100 bytes. With --control every shard has."""

import os

from rig import CONTROL, run


def shards(cut=()):
    return {f"model-{i:05}-of-00012.safetensors": os.urandom(100 if i in cut else 200_000) for i in range(1, 13)}


def test(c):
    repo = c.api.create_repo("run").repo_id
    c.granary("retain", repo, "--last", "2")
    for _ in range(2):
        whole = shards()
        commit = c.put(repo, whole).oid
    for _ in range(2):
        c.put(repo, shards(cut=range(1, 13) if CONTROL else [12]))
    c.granary("gc")
    gone = [path for path in whole if c.get(repo, commit, path)[1] != whole[path]]
    return [f"{len(gone)} of 12 shards of the last whole checkpoint are gone"] if gone else [], "the job still has its last whole checkpoint"


run(test)
