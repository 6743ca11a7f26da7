"""`nodes` must say that a full host is full, and a host whose disk has lost its shards must take new ones.

One of 31 hosts has --capacity 4MiB, and pushes fill it. Its shard files are then deleted, `fsck --deep` finds that out, and another
host is lost, so that new bundles need this one. With --control its capacity is ample."""

import glob
import os
import subprocess
import time

from rig import CONTROL, GRANARY, run, until


def test(c):
    c.kill("host-0")
    time.sleep(1)
    command = [GRANARY, "node", "host", "--config", c.dir + "/config/host-0.json", "--capacity", "1GiB" if CONTROL else "4MiB"]
    c.children.append(subprocess.Popen(command, stdout=open(c.tmp + "/host-0.log", "w"), stderr=subprocess.STDOUT))
    row = lambda: " ".join(next(l for l in c.granary("nodes").stdout.splitlines() if l.startswith("host-0 ")).split())
    node = lambda: next(n for n in c.json("status")["nodes"] if n["name"] == "host-0")
    shards = lambda: [f for f in glob.glob(c.nodes["host-0"]["dir"] + "/**", recursive=True) if os.path.isfile(f) and os.path.getsize(f) > 100_000]
    time.sleep(5)
    until("host-0 is back", lambda: node()["state"] == "up")
    repo, faults, rows = c.api.create_repo("run").repo_id, [], set()
    for n in range(14):
        c.put(repo, {f"{n}.bin": os.urandom(6 << 20)})
        time.sleep(0.5)
        rows.add(row())
    for _ in range(10):
        time.sleep(1)
        rows.add(row())
    print(*sorted(rows), c.granary("status").stdout, sep="\n")
    if wrong := [r for r in rows if "fail or hang" in r]:
        faults.append(f"a host that is only full is listed as {wrong[-1]!r}")

    for f in shards():
        os.remove(f)
    c.granary("fsck", "--deep", check=False)
    c.kill("host-1")
    c.put(repo, {"next.bin": os.urandom(6 << 20)})
    try:
        until("host-0 has filled its room again", lambda: len(shards()) >= 4, 75)
    except RuntimeError:
        faults.append(
            f"75 s after fsck it has {sum(map(os.path.getsize, shards())) / 1e6:.1f} MB of shards and takes no more, "
            f"while {c.json('status')['bundles']['degraded']} bundles lack one. It is listed as {row()!r}"
        )
    print(row(), c.granary("status").stdout, sep="\n")
    return faults, "the host was never said to fail, and took shards again"


run(test, hosts=31)
