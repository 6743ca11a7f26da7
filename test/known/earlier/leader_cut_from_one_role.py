"""The leader is cut off from the gateways only, and then from the stagers only. Those reach the other four control nodes, and all five are
in touch. The leader keeps leading, so every request (or every upload) waits for as long as the cut lasts."""

import contextlib
import json
import os
import subprocess
import time

from rig import VENVS, Hub, verdict

WAIT = 60
with Hub() as h:
    h.push("admin/m", {"w.bin": os.urandom(200_000)})
    stalled = []
    for role in ("gateway", "stager"):
        leader = json.loads(h.g("status", "--json").stdout)["leader"]
        h.g("sim", "--dir", h.dir, "partition", leader, "--from", role)
        time.sleep(10)
        p = h.spawn(f"{VENVS}/current/bin/hf", "upload", "admin/m", h.folder({"w.bin": os.urandom(200_000)}), ".")
        with contextlib.suppress(subprocess.TimeoutExpired):
            p.wait(WAIT)
        print(
            f"{leader} cut from every {role}: the push", "is still waiting" if p.poll() is None else f"exited {p.poll()}", f"after at most {WAIT} s"
        )
        if p.poll() != 0:
            stalled.append(role)
        h.g("sim", "--dir", h.dir, "heal")
        p.wait(120)
        time.sleep(5)
        h.push("admin/m", {"w.bin": os.urandom(200_000)})
verdict(not stalled, f"no push got through while the leader alone was cut from these roles: {stalled}")
