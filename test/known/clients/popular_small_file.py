"""Every Xet push of a folder is refused, for good, once a small file in it is also in over 1,024 repositories that the user cannot read.

A sweep has left 1,030 private repositories with the same small scheduler.pt. A team's repository has that file too. A
colleague changes the weights in a copy of that folder, and runs `hf upload`. With --control the sweep has 1,000.
"""

import json
import os
import re
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, RigError, main


def test():
    with Cluster() as c:
        c.granary("org", "add", "team")
        c.granary("user", "add", "colleague")
        c.granary("org", "add-member", "team", "colleague", "--role", "write")
        token = re.search(r"hf_\w+", c.granary("token", "create", "colleague")).group()
        folder = os.path.join(c.tmp, "run")
        os.mkdir(folder)
        open(os.path.join(folder, "scheduler.pt"), "wb").write(os.urandom(1500))
        c.hf("upload", "admin/sweep-0", folder, ".", "--private", check=True)

        def duplicate(i):
            status, body = c.http(
                "/api/models/admin/sweep-0/duplicate", "POST", json.dumps({"repository": f"admin/sweep-{i}", "private": True}).encode()
            )
            if status != 200:
                raise RigError(f"a duplicate got {status}: {body}")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(duplicate, range(1, 1000 if CONTROL else 1030)))
        weights = os.path.join(folder, "model.safetensors")
        open(weights, "wb").write(os.urandom(1 << 20))
        c.hf("upload", "team/model", folder, ".", check=True)

        new = os.urandom(1 << 20)
        open(weights, "wb").write(new)
        for run in range(4):
            r = c.hf("upload", "team/model", folder, ".", token=token, home="colleague")
            print("run", run + 1, "exit", r.returncode, r.stderr.strip().splitlines()[-1][-130:] if r.returncode else "")
            if r.returncode == 0 and c.http("/team/model/resolve/main/model.safetensors")[1] == new:
                return True, f"the colleague's push landed in run {run + 1}"
        return False, "the colleague's push was refused in all 4 runs"


main(test)
