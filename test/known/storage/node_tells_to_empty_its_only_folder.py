"""A host's file names its disk as "dir", and the unit's folder is a link to that. The sixth release ran so. The host now
refuses to start, and tells the operator to empty the unit's folder, which has its only shards. With --control the file names the link."""

import json
import os
import re

from rig import CONTROL, Deployment, main, until


def test(c):
    c.define("gateway", "gateway-0")  # only for the clients' environment
    c.define("host", "host-0")
    c.granary("init", "--controls", ",".join(f"control-{i}={c.reserve()}" for i in range(5)))
    c.granary("host", "key", "--out", c.path("etc"), "host-0")
    os.symlink(c.dir("host-0"), usual := c.path("lib", "host"))
    with open(c.path("etc", "host.json"), "w") as f:
        json.dump({**c.conf["host-0"], "dir": usual if CONTROL else c.dir("host-0")}, f)
    unit = open("deploy/granary@.service").read().replace("%i", "host")
    unit = unit.replace("/var/lib/granary", c.path("lib")).replace("/etc/granary", c.path("etc"))
    command = [c.binary, *re.search(r"ExecStart=\S+ (.*)", unit)[1].split()]
    for start in "first", "second":
        host = c.spawn(command, **dict(re.findall(r"Environment=(\w+)=(.*)", unit)))
        until("the host", lambda host=host: host.poll() is not None or c.ops("host-0", "/readyz")[0] == 200)
        if host.poll() is not None:
            return False, f"at its {start} start the host said: {open(host.log).read()[-300:]}"
        host.terminate()
        host.wait()
    return True, "the host started twice"


main(test, Deployment())
