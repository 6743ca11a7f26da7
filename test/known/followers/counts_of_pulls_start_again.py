"""`status` must still count a finished pull after all gateways have restarted together. With --control none restarts."""

from rig import CONTROL, LEAST, Cluster, main, may_miss, until, wait
from rig.nodes import kill


def test(c):
    def finished():
        return sum(r["finished"] for r in c.status().get("releases") or [])

    c.push("admin/m", "model.h5")
    c.granary("pull", "admin/m", "--no-peers")
    until("status to count the pull", finished)
    if not CONTROL:
        kill(c, *c.names("gateway"))
        c.sim("start", *c.names("gateway"))
        until("the gateway to answer", lambda: c.granary("status", "--json", check=False).returncode == 0)
    count = wait(finished, 8) if CONTROL or wait(lambda: not finished(), 8) else finished()
    return count == 1, f"status counts {count} of the one pull"


main(may_miss(test), Cluster(*LEAST))
