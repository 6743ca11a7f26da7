"""After the operator has tried both histories, `status` asks for hosts to be brought back, although all are up.

The restored catalog lists a backup of the other history, which that one has thinned out since. `control give-up` and a new backup
do not end the warning. --control takes no backups in the other history.
"""

from rig import CONTROL, main, wait
from rig.backups import Operated


def test(c):
    c.setup()
    older, newer = c.take_backup(), c.take_backup()
    c.restore(older)
    chosen = c.take_backup()
    c.restore(newer)
    for _ in range(0 if CONTROL else 4):
        c.take_backup()
    c.restore(chosen)
    c.take_backup()
    c.granary("control", "give-up")
    c.granary("fsck")
    warnings = wait(lambda: [line for line in c.granary("status").out.splitlines() if "cannot be restored" in line], 5)
    return not warnings, warnings[0] if warnings else "no backup is called unrestorable"


main(test, Operated(hosts=30))
