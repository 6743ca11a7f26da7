"""Signs people in with a provider, in Chromium. Run as: signin.py up|down GRANARY HF PEOPLE_FILE OTHER_GATEWAY"""

import json
import os
import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path

from chromium import launch
from playwright.sync_api import Browser, Page, expect, sync_playwright

state, granary_program, hf_program, people_file, other_gateway = sys.argv[1:]
hub = os.environ["HF_ENDPOINT"]
laptop = {name: value for name, value in os.environ.items() if name != "HF_TOKEN"} | {"PYTHONUNBUFFERED": "1"}
expect.set_options(timeout=60_000)


def granary(line: str) -> str:
    return subprocess.check_output([granary_program, *line.split()], text=True).strip()


def hf(*args: str) -> str:
    done = subprocess.run([hf_program, *args], env=laptop, text=True, capture_output=True, check=False)
    return done.stdout if done.returncode == 0 else "failed: " + done.stdout + done.stderr


def role(user: str) -> str:
    return {m["user"]: m["role"] for m in json.loads(granary("org members lab --json"))}.get(user, "none")


def see(page: Page, text: str) -> None:
    expect(page.locator("main")).to_contain_text(text)


def press(page: Page, name: str) -> None:
    page.get_by_role("button", name=name).click()


def begin(browser: Browser, url: str = hub + "/settings/tokens") -> Page:
    page = browser.new_page()
    page.goto(url)
    press(page, "Continue with localhost")
    return page


def prove(page: Page, subject: str, **claims: object) -> Page:
    """Signs in at the provider, which makes these claims."""
    Path(people_file).write_text(json.dumps({subject: claims}))
    page.get_by_placeholder("Enter any login").fill(subject)
    page.get_by_placeholder("and password").fill("any")
    press(page, "Sign-in")
    page.get_by_role("button", name="Continue", exact=True).click()
    return page


def is_user(page: Page, name: str) -> None:
    expect(page.locator("header").get_by_role("link", name=name, exact=True)).to_be_visible()


def with_token(browser: Browser, token: str) -> Page:
    page = browser.new_page()
    page.goto(hub + "/settings/tokens")
    page.get_by_label("Access token").fill(token)
    press(page, "Sign in")
    see(page, "Access tokens")
    return page


def cookies(page: Page) -> str:
    return "; ".join(f"{c['name']}={c['value']}" for c in page.context.cookies(hub))


def statuses(browser: Browser, cookie: str) -> list[int]:
    """Asks each gateway for a page that needs a session."""
    return [browser.new_context().request.get(at + "/settings/tokens", headers={"Cookie": cookie}).status for at in (hub, other_gateway)]


def join_and_leave(browser: Browser) -> None:
    login = subprocess.Popen([hf_program, "auth", "login"], env=laptop, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        url = next(found[0] for line in login.stdout or [] if (found := re.search(r"http://\S+user_code=[\w-]{14}", line)))
        page = prove(begin(browser, url), "s-1", preferred_username="alice@lab.example", groups=["staff", "research", "chess"])
        see(page, "The device will act as alice")
        page.get_by_label("Access").select_option("write")
        press(page, "Approve")
        assert login.wait(60) == 0
    finally:
        login.kill()
    assert role("alice") == "write"
    assert not (out := hf("upload", "lab/model", __file__, "--private")).startswith("failed"), out
    lives = [datetime.fromisoformat(t["expires"][:19]) - datetime.fromisoformat(t["created"][:19]) for t in json.loads(granary("token list alice --json"))]
    assert [round(life.total_seconds() / 86400) for life in lives] == [1, 90], lives

    # She has a new name and fewer groups. It is the same account, and her laptop's token has less.
    again = prove(begin(browser), "s-1", preferred_username="alice-smith", groups=["staff"])
    is_user(again, "alice")
    assert role("alice") == "read"
    assert "403" in hf("upload", "lab/model", people_file)
    session = cookies(again)
    assert statuses(browser, session) == [200, 200]
    press(again, "Sign out")
    see(again, "Sign in")
    assert statuses(browser, session) == [401, 401]

    assert statuses(browser, cookies(page)) == [200, 200]
    granary("user disable alice")
    assert statuses(browser, cookies(page)) == [401, 401]
    assert hf("auth", "whoami").startswith("failed")
    see(prove(begin(browser), "s-1", preferred_username="alice-2", groups=["research"]), "the account alice is disabled")


def nobody_else_gets_in(browser: Browser) -> None:
    see(prove(begin(browser), "s-2", preferred_username="guest", groups=["chess"]), "You are in no group that may use this hub")
    for claims in [{"preferred_username": "Admin"}, {"email": "admin@lab.example"}, {"preferred_username": "lab"}]:
        see(prove(begin(browser), "s-3", groups=["staff"], **claims), "is taken")
    assert [a["name"] for a in json.loads(granary("user list --json"))] == ["admin", "alice", "lab"]
    page = begin(browser)
    page.get_by_role("link", name="Cancel").click()
    see(page, "The provider did not sign you in")


def an_answer_works_once_in_its_own_browser(browser: Browser) -> None:
    page = begin(browser)
    expect(page.get_by_placeholder("Enter any login")).to_be_visible()
    attempt = [c for c in page.context.cookies() if c["name"] == "granary_sign_in"]
    page.context.clear_cookies(name="granary_sign_in")
    see(prove(page, "s-4", preferred_username="dora", groups="staff"), "did not begin in this browser")
    answer = page.url
    other = begin(browser)
    expect(other.get_by_placeholder("Enter any login")).to_be_visible()
    other.goto(answer)
    see(other, "did not begin in this browser")
    for outcome in ["Access tokens", "Signing in with localhost"]:
        page.context.add_cookies([{"name": c["name"], "value": c["value"], "domain": c["domain"], "path": c["path"]} for c in attempt])
        page.goto(answer)
        see(page, outcome)
    assert role("dora") == "read"
    granary("org remove-group lab staff")
    assert role("dora") == "none"


def each_token_needs_the_provider(browser: Browser) -> None:
    page = prove(begin(browser), "s-7", preferred_username="erin", groups=["research"])
    page.get_by_label("Name").fill("laptop")
    press(page, "Create")
    see(page, "Here is your new token")

    # The provider no longer knows her browser, and she cannot sign in there.
    page.context.clear_cookies(domain="localhost")
    page.get_by_label("Name").fill("second")
    press(page, "Create")
    page.get_by_role("link", name="Cancel").click()
    see(page, "The provider did not sign you in")
    assert [t["name"] for t in json.loads(granary("token list erin --json"))] == ["browser", "laptop"]


def link_accounts(browser: Browser) -> None:
    granary("user add bob")
    for limit in ["--read-only", "--expires 1h"]:
        limited = with_token(browser, granary("token create bob " + limit))
        assert limited.request.post(hub + "/login/provider", form={"link": "yes"}).status == 403

    # The browser changes hands while it is at the provider.
    page = with_token(browser, granary("token create bob"))
    press(page, "Link this account")
    expect(page.get_by_placeholder("Enter any login")).to_be_visible()
    page.request.post(hub + "/login", form={"token": os.environ["HF_TOKEN"]})
    see(prove(page, "s-5"), "did not begin in this browser")

    page = with_token(browser, granary("token create bob"))
    press(page, "Link this account")
    is_user(prove(page, "s-5"), "bob")
    page = prove(begin(browser), "s-5", preferred_username="robert")
    is_user(page, "bob")
    granary("user unlink bob")
    assert statuses(browser, cookies(page)) == [401, 401]
    see(prove(begin(browser), "s-5"), 'granary user link NAME "s-5"')
    granary("user link bob s-6")
    is_user(prove(begin(browser), "s-6"), "bob")


with sync_playwright() as playwright:
    chromium = launch(playwright)
    if state == "down":
        see(begin(chromium), "Tokens still work")
        with_token(chromium, os.environ["HF_TOKEN"])
        sys.exit()
    granary("org add lab")
    granary("org add-group lab research")
    granary("org add-group lab staff --role read")
    assert [(g["group"], g["role"]) for g in json.loads(granary("org groups lab --json"))] == [("research", "write"), ("staff", "read")]
    join_and_leave(chromium)
    nobody_else_gets_in(chromium)
    an_answer_works_once_in_its_own_browser(chromium)
    each_token_needs_the_provider(chromium)
    link_accounts(chromium)
    trail = {f"{entry['user']} {entry['action']}" for entry in json.loads(granary("audit --json"))}
    wanted = {"admin group.set", "admin user.link", "admin user.unlink", "bob user.link"}
    assert trail >= wanted | {f"alice {action}" for action in ["user.add", "user.link", "member.set", "token.create", "token.revoke"]}, trail
