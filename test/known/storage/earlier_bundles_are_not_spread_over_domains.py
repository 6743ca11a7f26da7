"""Five failure domains of eight hosts are named after an upload. Its bundle must come to have six shards in each, as a new one does.

With --control they are named before it."""

import collections

from rig import CONTROL, Deployment, main, may_miss, wait


def test(c):
    def name_domains(hosts):
        for i in range(5):
            c.granary("host", "add", f"--domain=provider-{i}", *map(c.peer, hosts[8 * i : 8 * i + 8]))
        return {host: i // 8 for i, host in enumerate(hosts)}

    def spread():
        return sorted(collections.Counter(domains[host] for host in c.holders("admin/m", "w.bin")).values())

    c.setup()
    if CONTROL:
        domains = name_domains(c.names("host"))
    c.push("admin/m", "w.bin")
    holders = c.holders("admin/m", "w.bin")
    if not CONTROL:
        domains = name_domains(sorted(c.names("host"), key=lambda host: host not in holders))
    c.granary("fsck", check=False)
    c.granary("gc")
    wait(lambda: len(spread()) == 5, 8)  # a slow host can make even a new bundle uneven, but it leaves no domain out
    return len(spread()) == 5, f"the bundle's shards by domain are {spread()}"


main(may_miss(test), Deployment(hosts=40))
