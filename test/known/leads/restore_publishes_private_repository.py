"""A restore makes a repository public again, and serves a purged file again, and nothing tells the operator.

After the backup, Ann purges a file that she had pushed by mistake, makes her repository private, and pushes new weights. The catalog is
restored by the steps of backup.md. Ann pushes her lost commit again, as backup.md says she may. Bob has no role in her repository.

Right: Bob can read neither file, or else the restore's output, `status` or backup.md says that repositories made private are public again.
--control takes the backup after Ann's changes.
"""

import os
import re

import rig


def scenario(c):
    c.setup()
    ann, bob = c.user("ann"), c.user("bob")
    weights = os.urandom(2 << 20)
    c.push("ann/m", "customers.parquet", **ann)
    c.placed()
    c.run("control", "backup")
    c.python("api.permanently_delete_lfs_files('ann/m', api.list_lfs_files('ann/m')); api.update_repo_settings('ann/m', private=True)", **ann)
    c.push("ann/m", "unreleased.bin", weights, **ann)
    c.placed()
    if rig.CONTROL:
        c.run("control", "backup")
    seen = lambda: [f for f in ("customers.parquet", "unreleased.bin") if c.get("ann/m", f, token=bob["HF_TOKEN"])[0] == 200]
    if seen():
        raise rig.RigError("Bob can read before the restore")
    controls = c.names("control")
    c.stop(*controls)
    c.empty(*controls)
    told = c.restore().out
    c.after_restore()
    told += "\n" + c.run("fsck").out + "\n" + c.run("status").out
    rig.say(told)
    rig.say(c.push("ann/m", "unreleased.bin", weights, **ann).out)
    manual = open("docs/backup.md").read().partition("## What a restore loses")[2]
    if seen() and not re.search("public|private|visib", told + manual, re.IGNORECASE):
        return False, f"Bob downloads {' and '.join(seen())} from Ann's private repository, and no output or page warned of it"
    return True, "the operator was told" if seen() else "Bob reads nothing"


rig.main(scenario)
