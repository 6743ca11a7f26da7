"""Five hosts return after their shards were rebuilt elsewhere. The leader asks about 30 hosts about each leftover shard, 8 shards at a time
for 15 s, and only then lets the host count again. Each later gc and fsck pays 15 s more, and status suggests lost commits and `give-up`."""

import json
import os
import signal
import time

from rig import VENVS, Hub, verdict

with Hub() as h:
    status = lambda: json.loads(h.g("status", "--json").stdout)

    def wait(test, seconds):
        began = time.time()
        while not test(status()):
            assert time.time() - began < seconds, "the cluster did not settle"
            time.sleep(0.5)
        return time.time() - began

    def away_and_back(names, long):
        for n in json.load(open(h.dir + "/cluster.json"))["nodes"]:
            if n["name"] in names:
                os.kill(n["pid"], signal.SIGKILL)
        wait(lambda s: sum(n["state"] == ("lost" if long else "down") for n in s["nodes"]) == len(names), 60)
        if long:
            time.sleep(2)
            wait(lambda s: s["bundles"]["degraded"] == 0, 240)
        h.g("sim", "--dir", h.dir, "start", *names)
        return wait(lambda s: all(n["state"] == "up" for n in s["nodes"]), 200)

    for p in [
        h.spawn(
            f"{VENVS}/current/bin/python",
            "-c",
            f"""import os, huggingface_hub as hub
hub.create_repo('admin/m{k}')
for i in range(100): hub.upload_file(path_or_fileobj=os.urandom(20_000), path_in_repo='w.bin', repo_id='admin/m{k}')""",
            home=f"h{k}",
        )
        for k in range(6)
    ]:
        p.communicate(timeout=300)
        assert p.returncode == 0
    wait(lambda s: s["bundles"]["staged"] == 0, 60)
    h.g("sim", "--dir", h.dir, "set", "host", "--latency", "100ms")  # remote hosts
    five = [f"host-{i}" for i in range(5)]
    short, long = away_and_back(five, False), away_and_back(five, True)
    began = time.time()
    h.g("gc")
    gc = time.time() - began
    warnings = [w for w in status()["warnings"] if "give-up" in w]
    print(f"up again {short:.0f} s after a short absence, and {long:.0f} s after a long one; the next gc took {gc:.0f} s; {warnings}")
verdict(
    not warnings and long < short + 10,
    "600 small bundles, no lost commits: " + ("status suggests `give-up`; " if warnings else "") + f"the hosts took {long:.0f} s to count again",
)
