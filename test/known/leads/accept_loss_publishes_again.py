"""A repository is made private while two control nodes are down, and the other three then lose their folders. `--accept-loss` makes it
public again, which a restore would not. --control makes it private while all five run.
"""

import time

import rig


def scenario(c):
    c.setup()
    c.run("user", "add", "bob")
    bob = c.run("token", "create", "bob").stdout.strip()
    c.push("admin/m", "notes.txt", b"secret")
    hide = "api.update_repo_settings('admin/m', private=True)"
    if rig.CONTROL:
        c.python(hide)
    time.sleep(3)
    controls = c.names("control")
    three = sorted(controls, key=c.leader().__ne__)[:3]
    c.kill(*(n for n in controls if n not in three))
    c.python(hide)
    if c.get("admin/m", "notes.txt", token=bob)[0] == 200:
        raise rig.RigError("bob reads a private repository")
    members = c.names("stager") + c.names("gateway")
    c.kill(*three, *members)
    c.empty(*three)
    c.start(*controls, *members)
    rig.until("the nodes to wait", lambda: c.run("control", "status", check=False).stdout.count("waiting") >= 5, 200)
    c.run("control", "replace", three[0], "--accept-loss")
    c.ready(*controls, "gateway-0", seconds=200)
    status = c.get("admin/m", "notes.txt", token=bob)[0]
    return status != 200, f"after --accept-loss, an outsider's download from the private repository gave {status}"


rig.main(scenario, hosts=1)
