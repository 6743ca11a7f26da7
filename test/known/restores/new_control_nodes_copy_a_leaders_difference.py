"""Two control nodes that start on empty folders copy a leader whose catalog differs, and the three then overwrite the two that are right.

One bit of a small file flips on one control node, which leads. Two others get new disks before the routine comparison has reached
that row. It compares 16 MiB every 10 s, so a catalog of 6 GB leaves an hour for that.

Right: once the nodes agree, the file has the committed bytes. With --control only one node gets a new disk.
"""

import os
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


def lead_with_a_flipped_bit(c):
    """Commits the file, flips it on one node, and restarts leaders until that node leads. Returns its name."""
    c.push("admin/m", "config.json", GOOD)
    c.push("admin/m", "later.txt", b"so that the log is synced")
    odd = c.leader()
    c.kill(odd)
    if not flip(c.dir(odd)):
        raise Late("the file was not in one record of the log")
    c.start(odd)
    c.ready(odd)

    def elected():
        if (leader := c.leader()) == odd:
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
    c.api().create_repo("admin/other")
    for _ in range(2):  # so that Raft's log has lost its start, as in any hub that has been used
        c.commit("admin/other", {f"{i}.txt": os.urandom(2000).hex().encode() for i in range(750)})
    odd = lead_with_a_flipped_bit(c)
    for name in [name for name in c.names("control") if name != odd][: 1 if CONTROL else 2]:
        c.kill(name)
        c.empty(name)
        c.start(name)
        c.ready(name)
    first = c.granary("control", "compare", check=False).out
    until("the nodes to agree", lambda: c.granary("control", "compare", check=False).returncode == 0, 40, 1)
    c.drop_caches()
    got = c.hf("download", "admin/m", "config.json", "--local-dir", c.path("got"), check=False)
    body = got.out[-200:] if got.returncode else pathlib.Path(c.path("got", "config.json")).read_bytes()
    fsck = c.granary("fsck", "--deep", check=False).returncode
    return body == GOOD, f"the bit flipped on {odd}; compare said {first!r}; all now agree, fsck exits {fsck}, and hf download gives {body}"


main(test, Deployment(hosts=30))
