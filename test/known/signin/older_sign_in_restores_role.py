"""Two sign-ins of one person finish in the other order than they began. The older must not bring back a lost role."""

import time

from rig import CONTROL, Browser, Fault, run


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "leads", "--role", "admin")
    c.granary("org", "add-group", "lab", "guests", "--role", "read")
    c.provider.people["a"] = {"preferred_username": "alice", "groups": ["leads"]}
    first, second = Browser(c, "a"), Browser(c, "a")
    first.sign_in().must()
    way_back = first.sign_in(until="/login/callback?").next
    if CONTROL:
        first.go(way_back).must()
    time.sleep(3)
    c.provider.people["a"]["groups"] = ["guests"]
    second.sign_in().must()
    if c.roles("lab")["alice"] != "read":
        raise RuntimeError("the newer sign-in did not set the role")
    if not CONTROL:
        first.go(way_back)
    role = c.roles("lab").get("alice")
    if role != "read":
        raise Fault(f"alice is {role} of lab again, though her newest sign-in and the provider's UserInfo both say that she is only a guest")
    return "alice has the role of her present groups"


run(test)
