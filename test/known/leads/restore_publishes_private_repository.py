"""A restore makes a repository public again, and serves a purged file again.

After the backup, Ann purges a file that she had pushed by mistake, makes her repository private, and pushes new weights. The catalog is
restored by the steps of backup.md. Ann pushes her lost commit again, as backup.md says she may. Bob has no role in her repository.

Right: Bob can read neither file. A warning is no fix.
--control takes the backup after Ann's changes.
"""

import os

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
    if seen():
        return False, f"Bob downloads {' and '.join(seen())} from Ann's private repository"
    return True, "Bob reads nothing"


rig.main(scenario)
