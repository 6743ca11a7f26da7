"""Walks through the pages in Chromium. Run as: pages.py SCREENSHOTS LOGIN_LOG DEAD_HOST URL..."""

import os
import re
import sys
from pathlib import Path

from chromium import launch
from playwright.sync_api import expect, sync_playwright

shots, login_log, dead_host, printed = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], sys.argv[4:]
hub = os.environ["HF_ENDPOINT"]
expect.set_options(timeout=60_000)

with sync_playwright() as playwright:
    browser = launch(playwright)
    context = browser.new_context(viewport={"width": 1200, "height": 640}, permissions=["clipboard-read"])
    page = context.new_page()
    complaints: list[str] = []
    page.on("console", lambda message: complaints.append(message.text))
    page.on("pageerror", lambda error: complaints.append(error.message))

    def see(name: str, text: str) -> None:
        expect(page.locator("main")).to_contain_text(text)
        page.wait_for_load_state()
        page.screenshot(path=shots / f"{name}.png", full_page=True)

    def follow(name: str) -> None:
        page.get_by_role("link", name=name, exact=True).first.click()

    def press(name: str) -> None:
        page.get_by_role("button", name=name, exact=True).last.click()

    page.goto(hub + "/admin/larkspur-7b")
    see("login", "Sign in")
    page.get_by_label("Access token").fill(os.environ["HF_TOKEN"])
    complaints.clear()  # that page's status is 401
    press("Sign in")
    see("card", "tuned to follow instructions")
    assert page.title() != "ran"
    assert page.get_by_alt_text("Loss").evaluate("image => image.naturalWidth") == 360
    press("Copy")
    assert page.evaluate("navigator.clipboard.readText()") == f"HF_ENDPOINT={hub} hf download admin/larkspur-7b"

    follow("the settings")
    see("text", '"heads": 16')
    with page.expect_download() as download:
        follow("Download")
    assert '"heads": 16' in Path(download.value.path()).read_text()
    follow("Files")
    see("folder", "plots/")
    follow("model.safetensors")
    see("weights", "was already on the hub")
    expect(page.locator("main")).to_contain_text(re.compile(r"(8\d|90)%"))
    follow("History")
    see("history", "Step 1000")
    follow("Step 2000")
    see("commit", '+  "heads": 16')
    follow("Branches and tags")
    see("refs", "v1.0")
    follow("v1.0")
    follow("Card")
    see("tagged", "hf download --revision v1.0 admin/larkspur-7b")
    page.goto(hub + "/admin/larkspur-7b/discussions/1")
    see("discussion", "Looks good to me.")
    for url in printed:
        response = page.goto(url)
        assert response and response.ok, url

    follow("Granary")
    see("search", "admin/conversations")
    page.get_by_role("searchbox").fill("lark")
    press("Search")
    expect(page.locator("main")).not_to_contain_text("conversations")
    follow("Status")
    see("status", dead_host)
    expect(page.locator(".overdue")).to_be_hidden()
    page.route("**/status", lambda route: route.fulfill(status=204))  # the browser keeps the page that it has
    expect(page.locator(".overdue")).to_be_visible()
    expect(page.locator(".verdict")).to_be_hidden()
    see("overdue", "out of date")

    follow("Space")
    see("space", "admin/larkspur-7b")
    follow("Audit")
    page.get_by_label("Repository").fill("admin/larkspur-7b")
    press("Filter")
    see("audit", "tag.create")
    expect(page.locator("main")).not_to_contain_text("conversations")

    follow("Tokens")
    page.get_by_label("Name").fill("laptop")
    page.get_by_role("button", name="Create").dblclick()
    see("tokens", "Here is your new token")
    page.reload()
    expect(page.get_by_role("cell", name="laptop")).to_have_count(1)
    press("Revoke")
    expect(page.locator("main")).not_to_contain_text("laptop")

    for _ in range(600):
        if found := re.search(r"http://\S+user_code=[\w-]{14}", login_log.read_text()):
            break
        page.wait_for_timeout(100)
    assert found, login_log.read_text()
    page.goto(hub + "/login/device?user_code=AAAA-BBBB-CCCC")
    press("Approve")
    see("mistyped", "No device has collected")
    page.goto(found[0])
    see("device", "Approve only if")
    press("Approve")
    expect(page.locator("main")).to_contain_text("Approved")
    assert not complaints, complaints
    page.goto(found[0])
    press("Refuse")
    see("used", "still signed in")
    complaints.clear()  # that page's status is 409

    page.emulate_media(color_scheme="dark")
    page.set_viewport_size({"width": 390, "height": 700})
    page.goto(hub + "/admin/larkspur-7b")
    see("phone", "Larkspur 7B")
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert not complaints, complaints
    press("Sign out")
    expect(page.locator("main")).to_contain_text("Sign in")
