"""Once the version has risen, the sixth release's `granary control status` says of a healthy hub that no control node answers.

It blames the addresses and the key. Its `control backup` and `admin-token` fail too, and the changelog has no step for the
operator's own command. --control uses this release's.
"""

from rig import BIN, CONTROL, Deployment, main
from rig.earlier import sixth_release


def test(c):
    command = BIN if CONTROL else sixth_release(c)
    c.setup()
    r = c.run([command, "control", "status"], check=False)
    return r.returncode == 0 or "version" in r.out, f"`control status` exited with {r.returncode}: {r.out:.100}"


main(test, Deployment(hosts=1))
