"""A card has an inline SVG logo. Its page must not show the drawing's source as text. --control uses an image."""

import sys

from rig import Hub, verdict

logo = '<img src="logo.svg">' if "--control" in sys.argv else '<svg viewBox="0 0 9 9"><path d="M0 0L9 9"/></svg>'
with Hub("--hosts", "30") as h:
    h.push("admin/m", {"README.md": f"<p>{logo} Our model</p>".encode()})
    page = h.http("/admin/m")[1].decode()
    if "Our model" not in page:
        raise RuntimeError("the card is not shown")
verdict("M0 0L9 9" not in page, f"the drawing's source is shown {page.count('M0 0L9 9')} times")
