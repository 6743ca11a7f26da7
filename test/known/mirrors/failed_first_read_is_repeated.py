"""A mirror's first read fails, since the upstream is down. Once that is back, the next read must succeed.

With --control nobody reads during the outage."""

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss
from rig.upstream import Upstream

up = Upstream()


def test(c):
    up.put("org/model", {"config.json": b"{}"})
    up.down()
    if not CONTROL and (status := c.get("org/model", "config.json")[0]) != 502:
        raise Missed(f"the first read got {status}")
    up.fault, asked = lambda _: False, len(up.asked)
    status, body = c.get("org/model", "config.json")
    is_repeated = status == 502 and len(up.asked) == asked
    return not is_repeated, f"with the upstream back, a read got {status} {body[:200]} after {len(up.asked) - asked} requests to it"


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=2GiB", "--upstream", up.url))
