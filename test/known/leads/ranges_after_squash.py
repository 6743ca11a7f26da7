"""Closed ranges of a regular file join two versions, seconds after it was replaced, if a squash followed.

A reader without cookies fetches the first half of a CSV file. The owner replaces the file and squashes. The reader fetches the second half.
Right: it gets 412, as hub-api.md says for 15 minutes after a replacement. --control leaves out the squash.
"""

import os

import rig


def scenario(c):
    c.setup()
    mixed = []
    for path, size in (("train.csv", 400_000), ("large.csv", 2_000_000)):
        old, new = (os.urandom(size // 2).hex().encode() for _ in range(2))
        repo = "admin/" + path[:-4]
        c.push(repo, path, old)
        first = c.get(repo, path, headers={"Range": f"bytes=0-{int(size // 2 - 1)}"})
        c.push(repo, path, new)
        if not rig.CONTROL:
            c.python(f"api.super_squash_history({repo!r})")
        second = c.get(repo, path, headers={"Range": f"bytes={int(size // 2)}-{int(size - 1)}"})
        rig.say(path, first[0], second[0])
        if first[0] != 206:
            raise rig.RigError(f"the first half gave {int(first[0])}")
        if second[0] == 206 and first[1] + second[1] not in (old, new):
            mixed.append(path)
    return not mixed, f"both halves came with 206, and are of two versions: {mixed}" if mixed else "the second half was refused"


rig.main(scenario)
