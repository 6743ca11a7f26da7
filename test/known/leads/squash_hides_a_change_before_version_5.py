"""Until the cluster is at version 5, an `HfFileSystem` that listed a pull request before its squash can miss a change.

One stager stays on the fourth release, which keeps the cluster at version 4. --control upgrades it too.
"""

import rig
import rig_release

READER = """
def put(data, **where):
    api.upload_file(path_or_fileobj=data, path_in_repo="f.txt", repo_id="admin/m", **where)

api.create_repo("admin/m")
put(b"a" * 1000, create_pr=True)
fs = HfFileSystem()
fs.ls("admin/m@refs/pr/1")
put(b"b" * 2000, revision="refs/pr/1")
api.super_squash_history("admin/m", branch="refs/pr/1")
try:
    with fs.open("admin/m@refs/pr/1/f.txt") as f:
        print("whole" if f.read(5000) in (b"a" * 1000, b"b" * 2000) else "cut short")
except Exception as e:
    print("refused:", e)
"""


def scenario(c):
    c.binary = rig_release.build_fourth(c)
    c.setup()
    rig_release.upgrade(c, *(name for name in c.conf if rig.CONTROL or name != "stager-0"))
    rig.until("the version", lambda: c.status()["version"] >= (5 if rig.CONTROL else 4))
    read = c.python(READER).stdout.strip()
    return read != "cut short", f"at version {c.status()['version']} the read was {read}"


rig.main(scenario, hosts=1)
