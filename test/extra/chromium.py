"""Starts the machine's Chromium, which then calls nobody of its own accord."""

import shutil
import sys

from playwright.sync_api import Browser, Playwright


def launch(playwright: Playwright) -> Browser:
    path = shutil.which("chromium") or sys.exit("install Chromium: it is not on PATH")
    quiet = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
    return playwright.chromium.launch(executable_path=path, args=[*quiet, "--disable-sync", "--no-first-run"])
