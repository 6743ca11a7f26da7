"""`granary token create --expires 0s` makes a token that never expires. A script gets that when its job's time has run out.

--control asks for one second.
"""

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    c.granary("user", "add", "alice")
    life = "1s" if CONTROL else "0s"
    if c.granary("token", "create", "alice", "--expires", life, check=False).returncode:
        return True, f"--expires {life} was refused"
    forever = "never" in c.granary("token", "list", "alice").out
    return not forever, f"with --expires {life} the token {'never expires' if forever else 'expires'}"


main(test, Cluster(*LEAST))
