"""A gateway's key file has no checksum, as earlier releases wrote it, and one character of its signing key goes wrong.
The gateway must refuse it, or `key check` must fail. With --control the file has its checksum."""

import json
import re

from rig import CONTROL, Deployment, main, may_miss, until


def test(c):
    c.setup()
    c.stop("gateway-0")
    path = c.conf["gateway-0"]["key"]
    key = json.load(open(path))
    if not CONTROL:
        del key["checksum"]
    signing = json.dumps(key["signing"])
    at = re.search(r'"[A-Za-z0-9+/=]{40,}"', signing).start() + 5
    key["signing"] = json.loads(signing[:at] + ("b" if signing[at] == "a" else "a") + signing[at + 1 :])
    with open(path, "w") as f:
        json.dump(key, f)
    c.start("gateway-0")
    gateway = c.procs["gateway-0"]
    until("the gateway to start or end", lambda: gateway.poll() is not None or c.ops("gateway-0", "/readyz")[0] == 200)
    if gateway.poll() is not None:
        return True, "the gateway refused: " + open(c.path("log", "gateway-0.log")).read()[-200:]
    r = c.granary("key", "check", check=False)
    return r.returncode != 0, f"the gateway is ready with the damaged key, and `key check` exited {r.returncode}: {r.out[-200:]}"


main(may_miss(test), Deployment(hosts=1))
