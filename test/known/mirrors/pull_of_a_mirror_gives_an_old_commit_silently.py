"""The upstream has a new commit, --mirror-refresh has passed, and the new weights take over 2 s to fetch.
`granary pull` exits 0 with the old weights, and says nothing of that. With --control they arrive at once."""

import os
import re
import time

from rig import CONTROL, SMALL, Cluster, RigError, main, say, until
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    old, new = Large(os.urandom(300_000)), Large(os.urandom(300_000))
    up.put("org/model", {"w.bin": old})
    c.granary("pull", "org/model", "--local-dir", c.path("first"))
    up.put("org/model", {"w.bin": new})
    time.sleep(6)  # three times --mirror-refresh
    if CONTROL:
        until("the new commit", lambda: c.get("org/model", "w.bin") == (200, new))
    else:
        up.fault = lambda h: "/resolve/" in h.path and time.sleep(20)
    r = c.granary("pull", "org/model", "--local-dir", c.path("second"), check=False)
    say("granary pull:", r.returncode, r.out)
    if r.returncode:
        return True, "the pull failed"
    got = open(c.path("second", "w.bin"), "rb").read()
    if got not in (old, new):
        raise RigError("the file is of neither commit")
    say("hf download:", c.hf("download", "org/model", check=False).out)
    warned = bool(re.search(r"(?i)upstream|mirror|warn", r.out.replace(c.tmp, "")))
    return got == new or warned, f"the pull exited 0 with the {'new' if got == new else 'old'} weights, and {'a' if warned else 'no'} warning"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url, "--mirror-refresh=2s"))
