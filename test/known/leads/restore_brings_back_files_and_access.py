"""A restore serves a file that was purged since the backup, and a member who was removed since is let in with the others.

--control takes the backup after those changes.
"""

from rig import CONTROL, Deployment, RigError, main


def test(c):
    c.setup()
    for line in ("org add lab", "user add bob", "org add-member lab bob --role read"):
        c.granary(*line.split())
    bob = c.granary("token", "create", "bob").stdout.strip()
    c.python("""
api.create_repo("lab/m", private=True)
api.create_commit("lab/m", [CommitOperationAdd("mistake.bin", b"secret"), CommitOperationAdd("a.txt", b"a")], commit_message="first")""")
    c.placed(200)

    def readable():
        tries = {"the purged file is served": ("mistake.bin", c.token), "the removed member reads": ("a.txt", bob)}
        return [what for what, (path, token) in tries.items() if c.get("lab/m", path, token=token, timeout=100)[0] == 200]

    if not CONTROL:
        c.backup(200)
    c.python("api.permanently_delete_lfs_files('lab/m', api.list_lfs_files('lab/m'))")
    c.granary("org", "remove-member", "lab", "bob")
    if CONTROL:
        c.backup(200)
    if readable():
        raise RigError(f"before the restore, {readable()}")
    controls, members = c.names("control"), c.names("stager") + c.names("gateway")
    c.kill(*controls, *members)
    c.empty(*controls)
    c.granary("control", "restore", "--dir", c.dir("control-0"), "--hosts", ",".join(map(c.peer, c.names("host")[:3])), timeout=200)
    c.start(*controls, *members)
    c.ready(*controls, *members, seconds=200)
    c.reinstate()
    back = readable()
    return not back, "after the restore, " + (" and ".join(back) or "both changes hold")


main(test, Deployment())
