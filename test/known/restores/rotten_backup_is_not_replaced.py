"""Once `fsck --deep` has found the newest backup beyond repair, the hub must take another. With --control the operator does."""

import glob
import os

from rig import CONTROL, Deployment, Missed, main, may_miss, wait


def backups(c):
    """Maps the number of each backup to its shards."""
    found = {}
    for host in c.names("host"):
        for path in glob.glob(c.dir(host) + "/pieces-v1/*/8*-8000000000000001-*"):
            found.setdefault(os.path.basename(path)[:16], []).append(path)
    return found


def test(c):
    c.setup()
    c.backup()
    rotten = backups(c)
    for shards in rotten.values():
        for path in shards[:21]:
            with open(path, "r+b") as f:
                first = f.read(1)[0]
                f.seek(0)
                f.write(bytes([first ^ 1]))
    said = c.granary("fsck", "--deep", check=False).out
    if "cannot be restored" not in said:
        raise Missed("fsck did not find the damage: " + said[-300:])
    if CONTROL:
        c.backup()
    new = wait(lambda: backups(c).keys() - rotten.keys(), 10)
    return bool(new), f"10 s after fsck found that no backup can be restored, the hosts have {len(new)} new ones"


main(may_miss(test), Deployment(hosts=30))
