"""21 hosts of a file answer probes and refuse every read. `status` must stop calling it safe, although nobody reads it.

With --control no host refuses."""

from rig import CONTROL, Deployment, main, may_miss, wait
from rig.proxies import BREAK


def test(c):
    refusing = []
    c.faults["host"] = lambda name, request, *_: BREAK if name in refusing and request.startswith(b"GET /v1/pieces/") else None
    c.setup()
    c.push("admin/m", "w.bin")
    hosts = c.holders("admin/m", "w.bin")
    c.drop_caches()
    refusing += [] if CONTROL else hosts[:21]
    if said := wait(lambda: (out := c.granary("status", check=False).stdout) and not out.startswith("Safe") and out, 8):
        return True, "status said: " + said.splitlines()[0]
    bad = c.unreadable(timeout=90 if CONTROL else 5)
    return not bad, f"status said Safe throughout; unreadable: {bad}"


main(may_miss(test), Deployment(hosts=30))
