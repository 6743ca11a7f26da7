"""The hosts lose two bundles, of which the stagers have kept copies. Their links are slow, so the large one's rescue takes minutes.

Right: the small one, which needs seconds, has new shards within 45 s. With --control the links are not slow.
"""

import os
import pathlib
import time

from rig import BIN, CONTROL, Cluster, main, until, wait


def test(c):
    api, repo = c.api(), "admin/model"

    def bundle(name):
        return c.bundles(repo, name)[0]

    def shards(generation):
        return list(pathlib.Path(c.dir, "nodes").glob(f"host-*/**/{generation:016x}-{'?' * 16}-??"))

    def lose(name):
        generation = bundle(name)["generation"]
        for shard in shards(generation)[9:]:
            shard.unlink()
        c.spawn([BIN, "fsck"])
        return generation

    api.create_repo(repo)
    for name, size in ("large.bin", 40 << 20), ("small.bin", 100 << 10):
        api.upload_file(path_or_fileobj=b"\0" + os.urandom(size), path_in_repo=name, repo_id=repo)
        until("placement", lambda: bundle(name)["state"] == "placed")
    if not CONTROL:
        c.sim("set", "host", "--bandwidth", "20kB")
    lose("large.bin")
    time.sleep(10)
    small = lose("small.bin")
    if not wait(lambda: len(shards(small)) > 9, 45):
        return False, f"after 45 s the small bundle is {bundle('small.bin')['state']}, and the large one {bundle('large.bin')['state']}"
    return True, "the small bundle was rescued"


main(test, Cluster("--stagers=3", "--hosts=72"))
