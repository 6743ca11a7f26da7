"""A file that is written through mmap during a push, as numpy.memmap does, is committed as a mix of versions, with exit 0.

A writer keeps storing one counter at both ends of the file. Writes to pages that are dirty already change none of a file's times.
--control writes the same bytes with pwrite."""

import itertools
import mmap
import os
import threading

from rig import CONTROL, LEAST, Cluster, main

SIZE = 40 << 20


def test(c):
    out, stop = c.folder("out", {"weights.npy": os.urandom(SIZE)}), threading.Event()
    fd = os.open(out + "/weights.npy", os.O_RDWR)
    mapped = mmap.mmap(fd, 0)

    def write():
        for version in itertools.count():
            for at in 0, SIZE - 8:
                if CONTROL:
                    os.pwrite(fd, version.to_bytes(8, "little"), at)
                else:
                    mapped[at : at + 8] = version.to_bytes(8, "little")
            if stop.wait(0.001):
                return

    threading.Thread(target=write, daemon=True).start()
    try:
        for _ in range(3):  # The kernel's writeback can reveal the change.
            r = c.granary("push", "admin/run", out, check=False)
            status, body = c.get("admin/run", "weights.npy")
            first, last = int.from_bytes(body[:8], "little"), int.from_bytes(body[-8:], "little")
            if status == 200 and last > first:
                return False, f"the push exited {r.returncode}. The committed file starts as version {first}, and ends as version {last}"
        return True, "no torn file was committed: " + r.out[-150:]
    finally:
        stop.set()


main(test, Cluster(*LEAST))
