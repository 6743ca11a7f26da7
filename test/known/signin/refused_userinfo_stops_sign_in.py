"""A provider lists a UserInfo endpoint and refuses the hub's calls to it. Nobody can sign in, although the ID token has the name and the groups.

--control has it answer."""

from rig import CONTROL, Browser, Fault, run


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    c.provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    if not CONTROL:
        c.provider.before = lambda path: (401, {"error": "invalid_token"}) if path == "/userinfo" else None
    browser = Browser(c, "a")
    page = browser.sign_in()
    if not browser.token:
        raise Fault(f"the sign-in gave {page}")
    return "alice has signed in"


run(test)
