"""If the upstream stalls for 12 s as it names a commit, the first download of a mirror gets a final error.

It should wait, as it does for minutes over the weights, or get a retryable error. With --control the stall is 3 s."""

import re
import time

from rig import CONTROL, LEAST, main
from rig.upstream import Mirroring, front

ends = []


def stall(path):
    if "/revision/" in path:
        ends.append(time.time() + (3 if CONTROL else 12))
        time.sleep(max(ends[0] - time.time(), 0))


def test(c):
    c.publish_upstream("acme/model", {"config.json": b"{}"})
    began = time.time()
    r = c.python("snapshot_download('acme/model')", check=False)
    return r.returncode == 0 or bool(
        re.search(r"\b(429|50[0234]) ", r.out)
    ), f"after {time.time() - began:.0f} s the download exited {r.returncode}: {re.findall(r'.*(?:424|upstream).*', r.out)[-2:]}"


main(test, Mirroring(*LEAST, "--gateway-memory=1536MiB", front=lambda url: front(url, stall)))
