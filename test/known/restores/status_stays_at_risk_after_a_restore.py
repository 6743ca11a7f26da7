"""After a restore, `status` says "At risk" and shows a backlog that never ends, although every file is on 30 hosts.

The backup was taken during a stock upload of weights, whose staged copies were then dropped for a patch. The operator does every step
of docs/backup.md. With --control the backup is taken after that upload.
"""

from rig import CONTROL, Missed, RigError, main, may_miss, wait
from rig.backups import Operated
from rig.weights import run_of


def test(c):
    c.faults["host"] = c.slow_reads
    c.setup()
    steps = run_of(2, size=8 << 20)
    c.push("admin/m", "model.safetensors", steps[0])
    c.placed()
    if not c.upload_across_a_backup("admin/m", steps[1]):
        raise Missed("the upload was not staged whole and then patched")
    if CONTROL:
        c.take_backup()
    c.restore()
    if not wait(lambda: "0 lost, 0 short" in c.granary("fsck", check=False).out, 60):
        raise RigError("a file is short of pieces")
    c.granary("control", "give-up")
    c.granary("gc")
    c.granary("gc")

    def is_settled():
        counts = c.status()["bundles"]
        return counts["exposed"] == 0 and counts["staged"] == 0

    settled = wait(is_settled, 40)
    lines = c.granary("status", check=False).stdout.splitlines()
    return settled, "fsck finds no file short, and status says: " + " | ".join(lines[:1] + [l for l in lines if l.startswith(("Staging", "Repair"))])


main(may_miss(test), Operated())
