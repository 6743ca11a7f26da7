"""Servers must not get a step's configuration and index without its shards, although an older model.safetensors is there.

A job sends its files one by one, the small ones first. With --control one of its two shards has arrived too."""

import json
import os

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until
from rig.followers import Follower, release
from rig.weights import tensors


def begin_step(c, repo, stem, ending):
    """Commits the old step. Returns that commit, and the first files of the new step."""
    c.api().create_repo(repo)
    old = c.commit(repo, {"config.json": b'{"step": 1}', "model.safetensors": tensors()}).oid
    shards = [f"{stem}-0000{i}-of-00002.{ending}" for i in (1, 2)]
    files = {"config.json": b'{"step": 2}', f"{stem}.{ending}.index.json": json.dumps({"weight_map": dict(zip("ab", shards, strict=True))}).encode()}
    return old, files | ({shards[0]: tensors() if ending == "safetensors" else os.urandom(999)} if CONTROL else {})


def test(c):
    _, files = begin_step(c, "admin/tagged", "pytorch_model", "bin")
    c.commit("admin/tagged", files)
    r = release(c, "admin/tagged", "prod", "main")
    if r.returncode and "status 400" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    old, files = begin_step(c, "admin/followed", "model", "safetensors")
    follower = Follower(c, "admin/followed", "--no-peers")
    c.commit("admin/followed", files)
    until("the follower's decision", lambda: follower.commit() != old or "not a whole checkpoint" in follower.said(), 60)
    switched = follower.commit() != old
    return r.returncode != 0 and not switched, f"the follower {'switched' if switched else 'stayed'}, and the release said: {r.out}"


main(may_miss(test), Cluster(*LEAST))
