"""An organisation must keep somebody who can manage it.

Its only admin makes herself a writer, or leaves. With --control it has a second admin."""

from rig import CONTROL, run


def test(c):
    ann, bob, faults = c.user("ann"), c.user("bob"), []
    c.user("cy")
    for org, change in ("demoted", ["add-member", "--role", "write"]), ("left", ["remove-member"]):
        c.granary("org", "add", org)
        c.granary("org", "add-member", org, "ann", "--role", "admin")
        c.granary("org", "add-member", org, "bob", "--role", "admin" if CONTROL else "write")
        c.granary("org", "remove-member", org, "admin")
        done = c.granary("org", *change, org, "ann", token=ann, check=False)
        print(done.stdout, done.stderr, c.granary("org", "members", org).stdout)
        if all(c.granary("org", "add-member", org, "cy", token=t, check=False).returncode for t in (ann, bob)):
            repaired = c.granary("org", "add-member", org, "ann", "--role", "admin", check=False).returncode == 0
            faults.append(
                f"the last admin {org} with exit {done.returncode}, and no member can manage it (an operator {'can' if repaired else 'cannot'})"
            )
    return faults, "each organisation still has an admin"


run(test)
