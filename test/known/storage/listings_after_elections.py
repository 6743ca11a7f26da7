"""Each new leader starts the wait for the regular listings again, so elections put them off without limit.

Listings find missing shards every four times --host-lost-after, which is 4 hours by default and 20 s here. A shard's
file vanishes from a running host. The leader is then restarted every 13 s, for 100 s. The shard must have been rebuilt.

--control restarts a control node that does not lead.
"""

import glob
import os
import time

import rig


def test(c):
    c.start("--hosts", "31", "--gateways", "1", "--host-lost-after", "5s")
    path, want = c.file("model.bin", 3 << 20)
    c.hf("upload", "admin/m", path, "model.bin")
    bundle = lambda: c.inspect("admin/m", "model.bin")[0]
    assert rig.wait(lambda: bundle()["state"] == "placed", 30)
    time.sleep(3)
    hosts = bundle()["hosts"]
    shards = lambda: sum(len(glob.glob(f"{c.folder(h)}/pieces-v1/0*/{bundle_name}-*")) for h in c.names("host"))
    bundle_name = f"{bundle()['generation']:016x}"
    for shard in glob.glob(f"{c.folder(hosts[-1])}/pieces-v1/0*/{bundle_name}-*"):
        os.remove(shard)
    began = time.time()
    while time.time() - began < 100 and shards() < 30:
        leader = c.status()["leader"]
        victim = next(n for n in c.names("control") if (n != leader) == rig.CONTROL)
        c.kill(victim)
        time.sleep(1)
        c.sim("start", victim)
        for _ in range(4):
            assert c.sha256("admin/m", "model.bin") == want  # from the cache
            time.sleep(3)
    if shards() >= 30:
        return True, f"the shard was rebuilt within {time.time() - began:.0f} s"
    return (
        False,
        f"after five times the listings' period the hosts still have {shards()} shards, and status says '{c.granary('status').stdout.splitlines()[0]}'",
    )


rig.main(test)
