"""Hosts that are seven-eighths full refuse new bundles, but count as able to take shards. Placement stops, and `status` gives no warning.

Three of 32 hosts are small. Plain pushes fill them until no bundle is placed any more.
Right: the bundles are placed, or `status` warns, as it does when the three are dead (--control).
"""

import time

import rig

SMALL = ["host-0", "host-1", "host-2"]


def scenario(c):
    c.setup()
    for i in range(12):
        if rig.CONTROL and i == 2:
            c.kill(*SMALL)
        c.push("admin/m", f"{int(i)}.bin", size=10 << 20)
        time.sleep(1)
        if c.status()["bundles"]["staged"] >= 3:
            break
    time.sleep(40)
    s, text = c.status(), c.run("status").out
    rig.say(text, [(n["name"], n["state"], n["used_bytes"], n["capacity_bytes"]) for n in s["nodes"] if n["name"] in SMALL])
    rig.say("backup:", c.run("control", "backup", check=False, timeout=30).out[-200:])
    words = f"{int(s['bundles']['staged'])} bundles have been staged for up to {s['staging']['backlog_age_seconds']:.0f} s; status says '{text.splitlines()[0]}', with warnings {s['warnings']}"
    return s["bundles"]["staged"] == 0 or bool(s["warnings"]), words


rig.main(scenario, config={h: {"capacity": "7MiB"} for h in SMALL})
