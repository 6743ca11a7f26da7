"""An operator's expiring token must not lead to a token of the same account that outlives it."""

import time

from rig import CONTROL, Browser, Fault, run


def test(c):
    c.granary("user", "add", "temp")
    c.granary("user", "operator", "temp")
    c.provider.people["t"] = {"preferred_username": "temp", "groups": []}
    short = c.granary("token", "create", "temp", "--expires", "8s").stdout.strip()
    browser = Browser(c, "t")
    if CONTROL:  # the same link, asked for on the page
        browser.go("/login", {"token": short}).must()
        browser.go("/login/provider", {"link": "yes"})
    else:
        c.granary("user", "link", "temp", "t", token=short, check=False)
    time.sleep(9)
    if c.whoami(short).ok:
        raise RuntimeError("the token has not expired")
    browser = Browser(c, "t")
    if browser.sign_in().ok and c.op("accounts/list", {}, browser.make_token()).ok:
        raise Fault("after its 8 s token had expired, temp signed in by the link that this token made, and made an operator's token for 90 days")
    return "temp's access ended with its token"


run(test)
