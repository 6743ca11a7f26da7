"""A pull from a mirror must soon get the copy that is there, with a warning, if the upstream names a newer commit and its downloads all fail.

With --control the upstream's other requests fail too."""

import time

from rig import CONTROL, SMALL, Cluster, main
from rig.upstream import Large, Upstream

up = Upstream()


def test(c):
    up.put("acme/m", {"w.bin": Large(b"1" * 50000)})
    c.granary("pull", "acme/m")
    up.put("acme/m", {"w.bin": Large(b"2" * 50000)})
    up.fault = lambda h: (CONTROL or "/resolve/" in h.path) and h.answer(503, b"down")
    time.sleep(2)
    r = c.granary("pull", "acme/m", check=False, timeout=40)
    return r.returncode == 0 and "Warning" in r.out, "the pull said: " + r.out


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url, "--mirror-refresh=1s"))
