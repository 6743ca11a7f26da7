"""The sixth release, and the upgrade from it."""

import os
import subprocess

from rig import BIN, until

SIXTH = "f27acecbacc3d49a556ddf3ac8b78aa9ad89f350"


def sixth_release(c):
    """Returns that release's binary. It is built from the history, unless GRANARY_SIXTH names it."""
    if given := os.environ.get("GRANARY_SIXTH"):
        return given
    source, binary = c.path("source"), c.path("granary-sixth")
    os.mkdir(source)
    script = 'git -C "$1" archive "$2" | tar -x; CGO_ENABLED=0 go build -trimpath -o "$3" ./cmd/granary'
    subprocess.run(["sh", "-ec", script, "sh", os.getcwd(), SIXTH, binary], cwd=source, check=True)
    return binary


def upgrade(c):
    """Restarts a Deployment's nodes on this release, one at a time, and waits until the version has risen."""
    c.binary = BIN
    for name in c.conf:
        c.stop(name)
        c.start(name)
        c.ready(name)
    until("version 7", lambda: c.status()["version"] >= 7)
