"""After a backup, 21 hosts refuse to read a file's shards, which are intact. The file is uploaded again, `drain` calls those hosts empty,
and `remove` lets them go. A restore of the backup then lacks the file.

Right: the file reads after the restore. --control does not upload it again, so the drain fails and the hosts stay.
"""

import os

import rig


@rig.may_miss
def scenario(c):
    c.setup()
    data, refusing = os.urandom(2 << 20), []
    c.push("admin/m", "w.bin", data)
    hosts = c.holders("admin/m", "w.bin")[:21]
    c.backup()
    fault = lambda request, *_: rig.BREAK if refusing and request.startswith(b"GET /v1/pieces/0") else None  # not the backup's pieces
    c.run("host", "add", *(f"{h}={rig.proxy(c.conf[h]['listen'], fault)}" for h in hosts))
    c.drop_caches()
    refusing += hosts
    c.run("fsck", "--deep", check=False)
    rig.until("the shards to be marked", lambda: c.status()["bundles"]["lost"], 20)
    c.run("drain", "--no-wait", *hosts)
    if not rig.CONTROL:
        rig.until("the new upload", lambda: c.push("admin/m", "w.bin", data, check=False).returncode == 0)
    drain = c.run("drain", *hosts, check=False, timeout=40)
    gone = [h for h in hosts if drain.returncode == 0 and c.run("remove", h, check=False).returncode == 0]
    refusing.clear()

    controls, members = c.names("control"), c.names("stager") + c.names("gateway")
    c.kill(*gone, *controls, *members)
    c.empty(*controls, *c.names("gateway"))
    seeds = ",".join(c.peer(h) for h in c.names("host") if h not in gone)
    rig.until("the restore", lambda: c.run("control", "restore", "--dir", c.dir("control-0"), "--hosts", seeds, check=False).returncode == 0)
    c.start(*controls, *members)
    c.ready(*controls, *members)
    c.run("fsck", "--deep", check=False, timeout=10)
    lost = c.unreadable(timeout=15)
    return not (gone and lost), f"drain exited {drain.returncode} and {len(gone)} hosts were removed; unreadable after the restore: {lost}"


rig.main(scenario, hosts=51)
