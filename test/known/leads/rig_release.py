"""Builds the fourth release from the history, as test/upgrade does, and upgrades nodes from it."""

import os
import subprocess

import rig

FOURTH = "e2f398feaf148676cd70de0f7877639819eb917d"


def build_fourth(c):
    source, binary = c.path("source"), c.path("granary-fourth")
    os.mkdir(source)
    script = 'git -C "$1" archive "$2" | tar -x; CGO_ENABLED=0 go build -trimpath -o "$3" ./cmd/granary'
    subprocess.run(["sh", "-ec", script, "sh", os.getcwd(), FOURTH, binary], cwd=source, check=True)
    return binary


def upgrade(c, *names):
    """Restarts the nodes on this release, which serves only once they all run it."""
    c.binary = rig.BIN
    for name in names:
        c.stop(name)
        c.start(name)
    for name in names:
        c.ready(name)
