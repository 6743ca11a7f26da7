"""A follower that has prepared a release switches to it without reading it again.

A byte of the prepared weights changes while the size and time stay, as with rot on a disk. The follower must not announce them.
With --control the write changes the file's time."""

import os

from rig import CONTROL, LEAST, Cluster, main, wait
from rig.followers import follow_alone
from rig.script import read


def test(c):
    repo, name, new = c.api().create_repo("admin/m").repo_id, "model.safetensors", os.urandom(2 << 20)
    c.commit(repo, {name: os.urandom(2 << 20)})
    c.granary("release", repo, "prod", "main")
    lines = follow_alone(c, repo, "--revision=prod", home="server")
    commit = c.commit(repo, {name: new}).oid
    c.granary("release", repo, "prod", commit, "--prepare", "--wait")
    paths = [os.path.join(at, file) for at, _, files in os.walk(c.path("server")) for file in files]
    path = next(path for path in paths if os.path.isfile(path) and read(path) == new)
    was = os.stat(path)
    os.chmod(path, 0o644)
    with open(path, "r+b") as f:
        f.seek(1 << 20)
        f.write(bytes([new[1 << 20] ^ 1]))
    if not CONTROL:
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    r = c.granary("release", repo, "prod", commit, "--wait", check=False)
    if not wait(lambda: lines()[-1]["commit"] == commit, 5):
        return r.returncode != 0, f"the follower did not switch, and the release exited {r.returncode}"
    right = wait(lambda: read(lines()[-1]["path"], name) == new, 20)  # A check just after the switch is enough.
    return right, f"release --wait exited {r.returncode}, and the follower's weights are {'right' if right else 'still wrong 20 s later'}"


main(test, Cluster(*LEAST))
