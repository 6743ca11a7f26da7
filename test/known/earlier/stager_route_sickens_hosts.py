"""One stager cannot reach 8 healthy hosts (one provider), which the leader and the other four stagers reach. An audit on that
stager has their intact shards marked missing and puts the hosts on trial, with no second opinion from another stager."""

import json
import time

from rig import BIN, Hub, verdict

with Hub() as h:
    status = lambda: json.loads(h.g("status", "--json").stdout)
    h.py("""api.create_repo('admin/m')
for i in range(30): api.upload_file(path_or_fileobj=os.urandom(200_000), path_in_repo=f'{i}.bin', repo_id='admin/m')""")
    for _ in range(100):
        if status()["bundles"]["staged"] == 0:
            break
        time.sleep(0.3)
    assert "0 bad pieces" in h.g("fsck", "--deep").stdout
    h.g("sim", "--dir", h.dir, "partition", "stager-0", "--from", ",".join(f"host-{i}" for i in range(8)))
    began, sick = time.time(), set()
    fsck = h.spawn(BIN, "fsck", "--deep")
    while time.time() - began < 220 and not sick:
        ended = fsck.poll() is not None
        time.sleep(2)
        sick |= {n["name"] for n in status()["nodes"] if n["state"] == "sick"}
        if ended:
            break
verdict(not sick, f"after {time.time() - began:.0f} s, healthy hosts that are called sick: {sorted(sick)}")
