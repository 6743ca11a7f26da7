"""A host or stager whose disk is full does not start, so nothing that it holds can be read.

A disk may fill, and a restart is no loss. A file is pushed to a hub that has no hosts yet. Something else
then fills the stagers' XFS disks, and the stagers are restarted one at a time. The file must still be readable.

--control leaves the disks unfilled.
"""

import time

import rig

rig.own_mounts()


def test(c):
    c.start("--hosts", "30", "--gateways", "1")
    c.give_disks(*c.names("stager"), size=300 << 20)
    c.kill(*c.names("host"))
    for host in c.names("host"):
        c.granary("remove", "--force", host)
    path, want = c.file("model.bin", 3 << 20)
    c.hf("upload", "admin/m", path, "model.bin")
    for name in [] if rig.CONTROL else c.names("stager"):
        rig.fill(c.folder(name))
    c.sim("drop-caches", check=False)
    assert c.sha256("admin/m", "model.bin") == want
    failed = []
    for name in c.names("stager"):
        c.kill(name)
        time.sleep(0.5)
        if c.sim("start", name, check=False).returncode:
            failed.append(name)
            rig.log(open(f"{c.dir}/logs/{name}.log").read().splitlines()[-1])
    c.sim("drop-caches", check=False)
    got = c.sha256("admin/m", "model.bin", timeout=70)
    if got == want and not failed:
        return True, "the stagers started, and the file can be read"
    return False, f"{len(failed)} of 5 stagers did not start; the file: {'right' if got == want else got[:120]}"


rig.main(test)
