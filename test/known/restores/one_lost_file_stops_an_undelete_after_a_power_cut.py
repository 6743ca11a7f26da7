"""After all control nodes have restarted, a repository that has one lost file in its history cannot be undeleted, so its sound files go too.

An old version of a file has lost 21 shards. A new version is pushed and is sound. The repository is deleted by mistake, and the
control nodes then restart on their own folders, which loses nothing.

Right: `undelete` brings the repository back as it was, as it does with --control, where the control nodes keep running.
"""

from rig import CONTROL, Deployment, main, until, wait


def test(c):
    c.setup()
    c.push("admin/m", "data.bin")
    hosts = c.holders("admin/m", "data.bin")[:21]
    c.drop_caches()
    c.kill(*hosts)
    c.empty(*hosts)
    c.start(*hosts)
    until("the loss to show", lambda: c.status()["bundles"]["lost"] == 1)
    c.push("admin/m", "data.bin")
    c.python("api.delete_repo('admin/m')")
    c.granary("gc")
    if not CONTROL:
        c.stop(*c.names("control"))
        c.start(*c.names("control"))
        c.ready(*c.names("control"))
    until("every node to list its pieces", lambda: c.granary("fsck", check=False).returncode == 0)

    tries = []
    wait(lambda: tries.append(c.granary("undelete", "admin/m", check=False)) or tries[-1].returncode == 0, 20, 2)
    bad = c.unreadable()
    return not bad, f"try {len(tries)} of undelete gives {tries[-1].out!r}; unreadable: {bad}"


main(test, Deployment(hosts=30))
