"""The patches that a follower has saved for its peers take the room of the next release. It fails with "the disk is too
full", on a disk that has room for each changed file beside the old one. With --control it has --no-peers. It needs root, for a tmpfs."""

import os
import subprocess
import time

from rig import CONTROL, LEAST, Cluster, main, wait, weights
from rig.disks import own_mounts, tmpfs
from rig.followers import Follower, release

own_mounts()


def trained(data):
    """Changes the last four bits of every weight."""
    count, data = len(data) // 2, bytearray(data)
    moves = os.urandom(count).translate(bytes(i & 15 for i in range(256)))
    data[0::2] = (int.from_bytes(data[0::2], "little") ^ int.from_bytes(moves, "little")).to_bytes(count, "little")
    return bytes(data)


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    parts = {name: weights.first(16 << 20, name) for name in ("encoder", "decoder")}

    def push(*names):
        parts.update({name: trained(parts[name]) for name in names})
        return c.commit(repo, {name + ".safetensors": weights.safetensors(parts[name], prefix=name) for name in names}).oid

    release(c, repo, "prod", push(*parts), check=True)
    with tmpfs(c, "disk", 67) as disk:
        server = Follower(c, repo, "--revision=prod", "--name=gpu-1", "--local-dir=" + disk, *["--no-peers"] * CONTROL)
        release(c, repo, "prod", push("decoder"), "--wait", check=True)
        last = push(*parts)
        began, r = time.time(), release(c, repo, "prod", last, "--wait")
        files = subprocess.run(["du", "-sm", disk], capture_output=True, text=True, check=False).stdout.split()[0]
        switched = wait(lambda: server.commit() == last, 45)
    return r.returncode == 0, (
        f"files take {files} of 67 MiB, the follower has {'' if switched else 'not '}switched after {time.time() - began:.0f} s, "
        f"and --wait exited {r.returncode}: {r.out.replace(c.tmp, '')[-260:]}"
    )


main(test, Cluster(*LEAST))
