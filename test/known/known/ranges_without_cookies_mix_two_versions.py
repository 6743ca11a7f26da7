"""A reader of a branch must get parts of one version of a file, or a refusal.

`curl -r` reads the first half of a file. The file is replaced, and 16 minutes later curl reads the second half.
With --control it does so at once."""

import os

from rig import CONTROL, finish, run


def test(c):
    repo, old, new = c.api.create_repo("run").repo_id, os.urandom(2_000_000), os.urandom(2_000_000)

    def part(which):
        code, _ = finish(
            c.start(
                [
                    "curl",
                    "-q",
                    "-fsSL",
                    "-r",
                    which,
                    "-H",
                    "Authorization: Bearer " + c.token,
                    "-o",
                    c.tmp + "/part",
                    f"{c.endpoint}/{repo}/resolve/main/model.bin",
                ]
            )
        )
        return open(c.tmp + "/part", "rb").read() if code == 0 else None

    c.put(repo, {"model.bin": old})
    first = part("0-999999")
    c.put(repo, {"model.bin": new})
    if not CONTROL:
        c.let_time_pass("16m")
    second = part("1000000-1999999")
    if first is None or second is None:
        return [], "a part was refused"
    return ["both reads succeeded, and joined they are half of each version"] if first + second not in (old, new) else [], "one version"


run(test)
