"""`org add-member` without --role must not change the role that a member has from a group."""

from rig import CONTROL, Browser, Fault, run


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    c.api(c.admin).create_repo("lab/secret", private=True)
    c.provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    browser = Browser(c, "a")
    browser.sign_in().must()
    if not CONTROL:
        print(c.granary("org", "add-member", "lab", "alice", check=False).stdout.strip())
    c.provider.people["a"]["groups"] = []
    browser.sign_in().must()
    c.granary("org", "remove-group", "lab", "research")
    reply = c.http("GET", "/api/models/lab/secret/auth-check/write", browser.token)
    if reply.ok:
        raise Fault("alice left the group, signed in again, and the group lost its role, yet she still writes to lab's private repository")
    return f"the role ended with the group ({reply.status})"


run(test)
