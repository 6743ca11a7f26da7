"""A stager whose file names a local `dir` takes no uploads under deploy/granary@.service, which the changelog tells its operator to use.

The unit has ProtectSystem=strict, and lets a node write only its StateDirectory. The script gives each stager the unit's variable, and
in a mount namespace the same view of its folder as systemd would. --control takes `dir` out of the files.
"""

import json
import os
import re
import subprocess

from rig import CONTROL, Deployment, main, until

UNIT = dict(re.findall(r"(?m)^(\w+)=(.*)$", open("deploy/granary@.service").read()))


def start_as_the_unit(c, name):
    state, own = c.path("state", name), c.dir(name)
    os.makedirs(state)
    if CONTROL:
        os.replace(own, state)
    config = c.path("etc", name + ".json")
    with open(config, "w") as f:
        json.dump(c.conf[name] | ({} if CONTROL else {"dir": own}), f)
    command = UNIT["ExecStart"].replace("/usr/local/bin/granary", c.binary).replace("/etc/granary/%i.json", config)
    command = command.replace("%i", "stager").split()
    protects = UNIT.get("ProtectSystem") == "strict" and "ReadWritePaths" not in UNIT
    script = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"' if protects else 'exec "$@"'
    with open(c.path("log", name + ".log"), "a") as log:
        c.procs[name] = subprocess.Popen(
            ["unshare", "-m", "--propagation", "private", "sh", "-c", script, c.path("lib"), *command],
            env=dict(os.environ, GRANARY_DIR=state),
            stdout=log,
            stderr=log,
        )


def test(c):
    c.setup()
    stagers = c.names("stager")
    for name in stagers:
        c.stop(name)
        start_as_the_unit(c, name)

    def states():
        return [n["state"] for n in c.status()["nodes"] if n["name"] in stagers]

    upload = c.spawn([c.binary, "push", "admin/m", c.folder("files", {"data.bin": os.urandom(1 << 20)})])
    until("the push, or a verdict on the stagers", lambda: upload.poll() == 0 or set(states()) == {"unwritable"})
    return upload.poll() == 0, f"the stagers are {states()}, and the push has {'succeeded' if upload.poll() == 0 else 'not succeeded'}"


main(test, Deployment(hosts=1))
