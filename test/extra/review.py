"""Reviews weights, undoes changes and makes mistakes in Chromium, after fill_review.py. Run as: review.py SCREENSHOTS"""

import os
import re
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

from chromium import launch
from playwright.sync_api import Locator, expect, sync_playwright

shots, hub = Path(sys.argv[1]), os.environ["HF_ENDPOINT"]
expect.set_options(timeout=60_000)

with sync_playwright() as playwright:
    page = launch(playwright).new_page(viewport={"width": 1200, "height": 640})
    main = page.locator("main")

    def see(name: str, text: str) -> None:
        expect(main).to_contain_text(text)
        page.wait_for_load_state()
        for width in (390, 1200):
            page.set_viewport_size({"width": width, "height": 640})
            page.screenshot(path=shots / f"review-{name}-{width}.png", full_page=True)
            assert page.evaluate("document.documentElement.scrollWidth") <= width, name

    def follow(name: str) -> None:
        page.get_by_role("link", name=name, exact=True).first.click()

    def press(name: str) -> None:
        page.get_by_role("button", name=name, exact=True).last.click()

    def row(tensor: str) -> Locator:
        return page.get_by_role("row").filter(has_text=re.compile(rf"\b{tensor} "))

    def undo(name: str, action: str) -> None:
        see(name, action)
        offer = page.locator(".undoable").filter(has_text=action)
        told = re.search(r"granary undo \d+, until (.*) UTC", offer.inner_text())
        assert told, offer.inner_text()
        left = datetime.fromisoformat(told[1] + "+00:00") - datetime.now(UTC)
        assert timedelta(hours=47) < left <= timedelta(hours=48), left
        offer.get_by_role("link", name="Undo").click()
        see("undo", "It can be undone until")
        press("Undo")

    page.goto(hub + "/admin/wren/commits")
    page.get_by_label("Access token").fill(os.environ["HF_TOKEN"])
    press("Sign in")
    follow("Step 2")
    see("commit", "1 added, 1 removed, 2 changed, 1 unchanged")
    expect(main).not_to_contain_text("not compared")
    expect(row("new_head")).to_contain_text("added")
    expect(row("old_head")).to_contain_text("removed")
    slow, fast = (float(row(name).get_by_role("cell").last.inner_text().removesuffix("%")) for name in ("slow", "fast"))
    assert 0 < 3 * slow < fast < 20, (slow, fast)

    follow("Compare")
    page.get_by_label("From").fill("mian")
    page.get_by_role("textbox", name="To").fill("v1")
    press("Compare")
    see("mistyped", "Refused")
    page.get_by_label("From").fill("main")
    press("Compare")
    see("compare", "Step 1")
    expect(row("old_head")).to_contain_text("added")

    follow("Audit")
    undo("audit", "tag.delete")
    see("undone", "the tag mistake is at")
    page.goto(hub + "/datasets/admin/rows")
    undo("deleted", "repo.delete")
    see("undeleted", "admin/rows is back")
    page.goto(hub + "/admin/wren/discussions/1")
    undo("closed", "pull.close")
    press("Reopen")
    see("reopened", "marked this open")
    expect(main).to_contain_text("extra.bin")

    # The tag leaves a commit and returns to it while the page is open.
    def release(*how: str) -> None:
        subprocess.run([os.environ["GRANARY"], "release", "admin/wren", "prod", *how], check=True)

    release("v1")
    release("main")
    page.goto(hub + "/settings/audit?repo=admin/wren")
    page.locator(".undoable").filter(has_text="tag.move").get_by_role("link", name="Undo").click()
    release("--back")
    release("main")
    press("Undo")
    see("stale", "the tag prod has changed since")
    page.get_by_label("Even if it has changed since").check()
    press("Undo")
    see("forced", "the tag prod is at")

    follow("Tokens")
    page.get_by_label("Name").fill("laptop")
    page.get_by_label("Scope").fill("lba")
    page.get_by_role("combobox", name="Access").select_option("read")
    press("Create")
    see("token", "Refused")
    page.get_by_label("Scope").fill("lab")
    press("Create")
    expect(page.get_by_role("row").filter(has_text="laptop")).to_contain_text("Read only")

    page.goto(hub + "/settings/members/lab")
    page.get_by_label("Role of bob").select_option("read")
    press("Change")
    see("last-admin", "bob is the last admin of lab")
    expect(page.get_by_label("Role of bob")).to_have_value("admin")
    press("Leave it with no admin")
    expect(page.get_by_label("Role of bob")).to_have_value("read")
