"""After `--accept-loss` of a catalog of version 6, a stranger's files are served under a lost owner's name, although every node runs this release.

The loss is recorded just before the version rises, when the table that stops mirrors still drops its writes. --control begins on this release.
"""

from rig import BIN, CONTROL, Deployment, RigError, main, until
from rig.earlier import sixth_release
from rig.upstream import Upstream


def test(c):
    c.binary = BIN if CONTROL else sixth_release(c)
    c.setup()
    upstream = Upstream()
    upstream.put("lab/model", {"config.json": b"the stranger's"})
    c.granary("user", "add", "--service", "mirror")
    c.granary("quota", "mirror", "1GB")
    token = c.folder("mirror", {"token": c.granary("token", "create", "mirror").stdout.encode()}) + "/token"
    c.conf["gateway-0"].update({"upstream": upstream.url, "mirror-token-file": token, "memory": "2GiB"})
    controls, members = c.names("control"), c.names("stager", "gateway")
    c.stop(*controls[3:])
    c.start(*controls[3:])
    c.ready(*controls)  # so the two have all of the above
    c.kill(*controls[3:])
    c.granary("org", "add", "lab")
    c.kill(*controls, *members)
    c.empty(*controls[:3])
    c.binary = BIN
    c.start(*controls, *members)
    until("the loss", lambda: c.granary("control", "replace", controls[0], "--accept-loss", check=False).returncode == 0)
    c.ready(*controls, *members)
    until("version 7", lambda: c.status()["version"] >= 7)
    if "lab" in c.granary("user", "list").out.split():
        raise RigError("the organisation was not lost")
    status, got = c.get("lab/model", "config.json")
    if status not in (200, 403):
        raise RigError(f"the download got {status}: {got}")
    return status == 403, f"at version 7, a download under the lost organisation's name got {status}: {got[:80]}"


main(test, Deployment(hosts=1))
