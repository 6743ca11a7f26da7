"""A token approves a device login and is then revoked. The device must not get a token from it afterwards."""

import time
import urllib.parse

from rig import CONTROL, Browser, Fault, run

FORM = {"Content-Type": "application/x-www-form-urlencoded"}


def test(c):
    token = c.user("alice")
    c.api(token).create_repo("alice/secret", private=True)
    device, browser = c.http("POST", "/oauth/device", None, b"client_id=x", FORM).must().json(), Browser(c)
    browser.go("/login", {"token": token}).must()
    approve = lambda: browser.go("/login/device", {"user_code": device["user_code"], "answer": "approve", "access": "write"})
    if not CONTROL:
        approve().must()
    c.http("POST", "/api/credentials/revoke", None, {"credentials": [token]}).must()
    if CONTROL:
        approve()
    if c.op("tokens/list", "alice").must().json():
        raise RuntimeError("alice still has a token")
    time.sleep(5)
    ask = urllib.parse.urlencode({"grant_type": "urn:ietf:params:oauth:grant-type:device_code", "device_code": device["device_code"]})
    reply = c.http("POST", "/oauth/token", None, ask.encode(), FORM)
    if reply.ok and c.http("GET", "/api/models/alice/secret/auth-check/write", reply.json()["access_token"]).ok:
        end = c.op("tokens/list", "alice").json()[0].get("expires", "never")
        raise Fault(
            f"alice's only token was revoked and her list was empty, and 5 s later a device got a token that writes to her private repository (expires: {end})"
        )
    return f"the device got no token ({reply})"


run(test)
