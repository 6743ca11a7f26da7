"""A leader whose catalog differs takes a backup, which stays the newest after the hub has found and mended the difference.

One bit of a small file flips on one control node, which leads and takes a backup. `control compare` finds the difference, the node is
mended, and `fsck --deep` passes. A restore then brings the flipped bit back on all five nodes, and the file downloads with it.

Right: the restored hub gives the committed bytes. With --control another node leads when the backup is taken.
"""

import pathlib

from rig import CONTROL, Deployment, main, may_miss, until
from rig.script import Late

GOOD, BAD = b'{"learning_rate": 0.0001, "name": "a small file"}', b'{"learning_rate": 0.1001, "name": "a small file"}'


def checksum(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    crc ^= 0xFFFFFFFF
    return ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF


def flip(folder):
    """Flips one bit of the file's row in a stopped node's write-ahead log, as bad memory would have before the checksum was made.
    The row is in the last record that has the bytes. An earlier one has Raft's entry, which stays right."""
    for path in sorted(pathlib.Path(folder).rglob("*.log"), reverse=True):
        log = bytearray(path.read_bytes())
        if (found := log.rfind(GOOD)) < 0:
            continue
        at = end = found - found % 32768
        while end <= found:
            at, end = end, end + (7, 11, 19)[(log[end + 6] - 1) // 4] + int.from_bytes(log[end + 4 : end + 6], "little")
        log[found : found + len(BAD)] = BAD
        log[at : at + 4] = checksum(log[at + 6 : end]).to_bytes(4, "little")
        path.write_bytes(log)
        return True
    return False


def lead_with_a_flipped_bit(c, leads):
    """Commits the file, flips it on one node, and restarts leaders until that node leads, or does not. Returns its name."""
    c.push("admin/m", "config.json", GOOD)
    c.push("admin/m", "later.txt", b"so that the log is synced")
    odd = c.leader()
    c.kill(odd)
    if not flip(c.dir(odd)):
        raise Late("the file was not in one record of the log")
    c.start(odd)
    c.ready(odd)

    def elected():
        if ((leader := c.leader()) == odd) == leads:
            return True
        c.stop(leader)
        c.start(leader)
        c.ready(leader)
        return False

    until("the election", elected, 50, 0)
    return odd


@may_miss
def test(c):
    c.setup()
    lead_with_a_flipped_bit(c, not CONTROL)
    c.backup()
    until("the mending", lambda: c.granary("control", "compare", check=False).returncode == 0, 30, 1)
    c.drop_caches()
    if bad := c.unreadable():
        return False, f"before the restore: {bad}"
    c.granary("fsck", "--deep")
    warnings = c.status()["warnings"]

    controls = c.names("control")
    c.kill(*controls)
    c.empty(*controls)
    c.granary("control", "restore", "--dir", c.dir(controls[0]), "--hosts", ",".join(map(c.peer, c.names("host")[:3])))
    c.start(*controls)
    c.ready(*controls)
    c.drop_caches()
    status, body = c.get("admin/m", "config.json")
    return (status, body) == (200, GOOD), f"once mended, the file was right and status warned of {warnings}; after the restore: {status} {body}"


main(test, Deployment(hosts=30))
