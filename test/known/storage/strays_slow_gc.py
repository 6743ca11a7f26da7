"""Hosts return after their shards were rebuilt elsewhere. `gc` then takes far longer than before, since it first settles those strays.

--control brings the hosts back before they are given up.
"""

import time

from rig import CONTROL, SMALL, Cluster, main, wait

PUSH = """import os, huggingface_hub as hub
hub.create_repo("m")
for i in range(60):
    hub.upload_file(path_or_fileobj=os.urandom(5000).hex().encode(), path_in_repo=f"{i}.txt", repo_id="admin/m")"""


def test(c):
    c.python(PUSH, timeout=400)

    def settled(state, count):
        s = c.status()
        return [n["state"] for n in s["nodes"]].count(state) == count and not s["bundles"]["staged"] and (CONTROL or not s["bundles"]["degraded"])

    def gc():
        began = time.time()
        c.granary("gc", check=False, timeout=60)
        return time.time() - began

    five = c.names("host")[:5]
    wait(lambda: settled("up", len(c.nodes()) - 5), 30)
    c.kill(*five)
    wait(lambda: settled("down" if CONTROL else "lost", 5), 40)
    time.sleep(2)
    wait(lambda: settled("down" if CONTROL else "lost", 5), 40)
    c.sim("set", *c.names("host")[5:], "--latency", "300ms")
    before = gc()
    c.sim("start", *five, timeout=200)
    wait(lambda: settled("up", len(c.nodes()) - 5), 30, 0.1)
    after = gc()
    time.sleep(2)
    after = max(after, gc())
    return after < before + 5, f"gc took {before:.0f} s before five hosts returned, and {after:.0f} s after"


main(test, Cluster(*SMALL, "--hosts=35", "--host-lost-after", "10m" if CONTROL else "5s"))
