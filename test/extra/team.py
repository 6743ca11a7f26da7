"""Works as a team would, in Chromium. Run as: team.py SCREENSHOTS WIDTH ORG COMMIT_URL OTHER_SITE

HF_TOKEN is the operator's, PROPOSER_TOKEN that of bob, who has two pull requests, and OUTSIDER_TOKEN that of ORG-eve.
"""

import os
import shutil
import sys
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

shots, width, org, commit_url, other_site = Path(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:6]
hub = os.environ["HF_ENDPOINT"]
repo, eve = f"{hub}/{org}/heron", f"{org}-eve"
chromium = shutil.which("chromium") or sys.exit("install Chromium: it is not on PATH")
quiet = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
expect.set_options(timeout=60_000)

# The words of a table's cells that are broken over lines, and the cells of our own tables that are off the screen.
UNREADABLE = r"""() => {
  const found = [];
  for (const cell of document.querySelectorAll("td")) {
    if (!cell.closest("article") && cell.getBoundingClientRect().right > innerWidth) found.push(cell.textContent);
    const texts = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT), range = new Range();
    while (texts.nextNode()) {
      for (const word of texts.currentNode.data.matchAll(/\b\w{2,20}\b/g)) {
        range.setStart(texts.currentNode, word.index);
        range.setEnd(texts.currentNode, word.index + word[0].length);
        if (range.getClientRects().length > 1) found.push(word[0]);
      }
    }
  }
  return found;
}"""

with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=chromium, args=[*quiet, "--disable-sync", "--no-first-run"])
    # The proxy's certificate is the test's own.
    context = browser.new_context(viewport={"width": width, "height": 700}, ignore_https_errors=True)
    page = context.new_page()
    main = page.locator("main")
    complaints: list[str] = []
    page.on("console", lambda message: None if message.type == "verbose" else complaints.append(message.text))
    page.on("pageerror", lambda error: complaints.append(error.message))
    page.on("dialog", lambda dialog: dialog.accept())

    def see(name: str, text: str, status: int = 200) -> None:
        expect(main).to_contain_text(text)
        page.wait_for_load_state()
        page.screenshot(path=shots / f"{org}-{name}.png", full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= width, name
        assert not (broken := page.evaluate(UNREADABLE)), (name, broken)
        links = page.evaluate("[...document.querySelectorAll('[href], [src]')].map(e => e.href || e.src)")
        assert all(link.startswith(hub + "/") for link in links), (name, links)
        assert all(f"status of {status}" in complaint for complaint in complaints), (name, complaints)
        complaints.clear()

    def follow(name: str) -> None:
        page.get_by_role("link", name=name, exact=True).first.click()

    def press(name: str, comment: str = "") -> None:
        if comment:
            page.get_by_label("Your comment").fill(comment)
        with page.expect_navigation():
            page.get_by_role("button", name=name, exact=True).last.click()

    def sign_in(token: str) -> None:
        page.get_by_label("Access token").fill(token)
        press("Sign in")

    def search(words: str) -> None:
        page.get_by_role("searchbox").fill(words)
        press("Search")

    # A download link, signed out.
    page.goto(repo + "/resolve/main/vocab.txt")
    see("signed-out", "Sign in", 401)
    with page.expect_download() as download:
        page.get_by_label("Access token").fill(os.environ["PROPOSER_TOKEN"])
        page.get_by_role("button", name="Sign in").click()
    assert Path(download.value.path()).stat().st_size == 230_000
    expect(main).to_contain_text("230 kB")
    # The download has set a cookie too, which only ties its ranges to one commit.
    assert [cookie["secure"] for cookie in context.cookies() if cookie["httpOnly"]] == [hub.startswith("https:")]
    assert not any(os.environ["PROPOSER_TOKEN"] in cookie["value"] for cookie in context.cookies() if not cookie["httpOnly"])

    # The card, and another Markdown file.
    follow("Card")
    see("card", "Heron adapter")
    assert page.get_by_alt_text("Chart").evaluate("image => image.naturalWidth") == 64
    assert [box.is_checked() for box in page.get_by_role("checkbox").all()] == [True, False]
    follow("1")
    expect(page.locator(":target")).to_contain_text("On a public corpus")
    follow("The guide")
    see("guide", "Using it")
    expect(page.get_by_role("heading", name="Using it")).to_be_visible()
    assert page.get_by_alt_text("Again").evaluate("image => image.naturalWidth") == 64
    follow("the card")
    expect(page.get_by_role("heading", name="Heron adapter")).to_be_visible()
    page.goto(repo + "/tree/exp/lora")
    see("folder", "--revision exp/lora")

    # A reader may close and reopen their own pull request, but not merge it.
    page.goto(commit_url)
    see("commit", "This commit is part of")
    page.get_by_role("link", name="pull request #2").click()
    expect(page.get_by_role("button", name="Merge")).to_have_count(0)
    press("Close", "Never mind.")
    see("closed", "bob marked this closed")
    press("Reopen")
    expect(main).to_contain_text("bob marked this open")
    press("Sign out")
    expect(page.get_by_label("Access token")).to_be_visible()

    # Reviewing.
    page.goto(repo + "/discussions/1")
    see("login", "Sign in", 401)
    sign_in(os.environ["HF_TOKEN"])
    see("review", "+<b>new</b>")
    expect(main).to_contain_text("2.0 MB → 3.0 MB")
    page.get_by_label("Your comment").fill("Looks **good**. <script>document.title = 'ran'</script><table><tr><td>Fine")
    page.get_by_role("button", name="Comment").dblclick()
    expect(page.locator(".comment strong")).to_have_count(1)
    page.reload()
    expect(page.locator(".comment strong")).to_have_count(1)
    assert page.title() != "ran"

    # Another site on the same host sends the same form, and the browser adds the cookie.
    head = page.locator("[name=head]").input_value()
    other = context.new_page()
    other.goto(other_site)
    other.set_content(f"""<form method="post" action="{repo}/discussions/1"><input name="seen" value="1">
        <input name="head" value="{head}"><button name="action" value="merge">Go</button></form>""")
    with other.expect_navigation() as refused:
        other.get_by_role("button").click()
    assert refused.value.status == 403

    # A second tab still shows the pull request as open.
    other.goto(repo + "/discussions/1")
    press("Merge into main", "Thanks!")
    see("merged", "Merged into main as")
    with other.expect_navigation():
        other.get_by_role("button", name="Merge into main").click()
    expect(other.get_by_text("marked this merged")).to_have_count(1)
    expect(other.get_by_role("alert")).to_have_count(0)
    other.close()
    press("Comment")
    see("refused", "the comment is empty", 400)
    for tab, text in {"Discussions": "merged", "History": "vocabulary (#1)", "Branches and tags": "exp/lora"}.items():
        follow(tab)
        see(tab.split()[0].lower(), text)

    # Members.
    page.goto(f"{hub}/{org}/")
    see("owner", f"{org}/heron")
    follow("Members")
    page.get_by_label("User").fill("nobody")
    press("Add")
    see("no-user", "no user or organisation named", 404)
    page.get_by_label("User").fill(eve)
    press("Add")
    page.get_by_label(f"Role of {eve}").select_option("write")
    press("Change")
    expect(page.get_by_label(f"Role of {eve}").locator("[selected]")).to_have_text("write")
    see("members", eve)
    press("Remove")
    expect(main).not_to_contain_text(eve)

    for link, text in {"Space": f"{org}/heron", "Audit": eve, "Status": "Bundles", "Tokens": "founding"}.items():
        follow(link)
        see(link.lower(), text)

    follow("Granary")
    for words, where in {"peft": "in its tags", "license:mit": "in its tags", "swahili distil": "in its card"}.items():
        search(words)
        see("search", f"{org}/heron private {where}")
        expect(main).not_to_contain_text("a-dataset")
    press("Sign out")
    sign_in(os.environ["OUTSIDER_TOKEN"])
    search("swahili")
    expect(main).to_contain_text("No repository matches")
