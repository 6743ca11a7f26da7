"""A provider lists a UserInfo endpoint and refuses the hub's calls to it. Nobody can sign in, although the ID token has the name and the groups.

--control has it answer."""

from rig import CONTROL, SMALL, Cluster, main
from rig.signin import Browser, Provider

provider = Provider()


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    if not CONTROL:
        provider.before = lambda path: (401, {"error": "invalid_token"}) if path == "/userinfo" else None
    browser = Browser(c, provider, "a")
    page = browser.sign_in()
    if not browser.token:
        return False, f"the sign-in gave {page}"
    return True, "alice has signed in"


main(test, Cluster(*SMALL, "--hosts=0", "--oidc-issuer", provider.url, "--oidc-client-id=hub"))
