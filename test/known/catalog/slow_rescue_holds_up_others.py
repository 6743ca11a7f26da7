"""The hosts lose two bundles, of which the stagers have kept copies. Their links are slow, so the large one's rescue takes minutes.

Right: the small one, which needs seconds, has new shards within 45 s. With --control the links are not slow.
"""

import json
import os
import pathlib
import subprocess
import time

import rig


def within(seconds, test):
    deadline = time.time() + seconds
    while not test():
        if time.time() > deadline:
            return False
        time.sleep(0.5)
    return True


def test(c):
    api, repo, checks = c.api(c.admin), "admin/model", []

    def bundle(name):
        return json.loads(c.granary("inspect", "--json", repo, name).stdout)["bundles"][0]

    def shards(generation):
        return list(pathlib.Path(c.dir, "c/nodes").glob(f"host-*/**/{generation:016x}-{'?' * 16}-??"))

    def lose(name):
        generation = bundle(name)["generation"]
        for shard in shards(generation)[9:]:
            shard.unlink()
        checks.append(subprocess.Popen([rig.GRANARY, "fsck"], env={**os.environ, "HF_TOKEN": c.admin}, stdout=c.log, stderr=c.log))
        return generation

    api.create_repo(repo)
    for name, size in ("large.bin", 40 << 20), ("small.bin", 100 << 10):
        api.upload_file(path_or_fileobj=b"\0" + os.urandom(size), path_in_repo=name, repo_id=repo)
        if not within(60, lambda name=name: bundle(name)["state"] == "placed"):
            raise RuntimeError(f"{name} was not placed")
    if not rig.CONTROL:
        c.granary("sim", "--dir", c.dir + "/c", "set", "host", "--bandwidth", "20kB")
    try:
        lose("large.bin")
        time.sleep(10)
        small = lose("small.bin")
        if not within(45, lambda: len(shards(small)) > 9):
            raise rig.Fault(f"after 45 s the small bundle is {bundle('small.bin')['state']}, and the large one {bundle('large.bin')['state']}")
    finally:
        for check in checks:
            check.kill()
    return "the small bundle was rescued"


rig.run(test, "--hosts", "72")
