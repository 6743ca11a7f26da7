"""Opening a card with 200 images must not sign the viewer out. Needs `chromium` on PATH. --control shows 20 of them."""

import json
import os
import struct
import subprocess
import time
import zlib

from rig import CONTROL, Fault, run


class Chromium:
    """Drives one tab through the DevTools pipe."""

    def __init__(self, folder):
        (theirs_in, self.out), (self.replies, theirs_out) = os.pipe(), os.pipe()
        self.count, self.unread, self.tab = 0, b"", {}
        self.process = subprocess.Popen(
            [
                "bash",
                "-c",
                f'exec chromium "$@" 3<&{theirs_in} 4>&{theirs_out}',
                "-",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--remote-debugging-pipe",
                "--user-data-dir=" + folder,
                "--disable-background-networking",
                "--disable-component-update",
                "--no-first-run",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            ],
            pass_fds=(theirs_in, theirs_out),
            stderr=subprocess.DEVNULL,
            env={**os.environ, "HOME": folder},
        )
        os.close(theirs_in)
        os.close(theirs_out)
        self.tab = self.call("Target.attachToTarget", flatten=True, **self.call("Target.createTarget", url="about:blank"))

    def call(self, method, **params):
        self.count += 1
        os.write(self.out, json.dumps({"id": self.count, "method": method, "params": params, **self.tab}).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                more = os.read(self.replies, 1 << 20)
                if not more:
                    raise RuntimeError("Chromium has ended")
                self.unread += more
            message, self.unread = self.unread.split(b"\0", 1)
            if (message := json.loads(message)).get("id") == self.count:
                return message.get("result", {})

    def run(self, script):
        return self.call("Runtime.evaluate", expression=script, returnByValue=True).get("result", {}).get("value")

    def wait(self, condition):
        for _ in range(300):
            if self.run(f"document.readyState == 'complete' && {condition}"):
                return
            time.sleep(0.1)
        raise RuntimeError("the page did not load")

    def open(self, url):
        self.call("Page.navigate", url=url)
        self.wait(f"location.href == {url!r}")

    def close(self):
        self.tab = {}
        self.call("Browser.close")
        self.process.wait(20)


def png(n):
    part = lambda kind, body: struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))
    return (
        b"\x89PNG\r\n\x1a\n"
        + part(b"IHDR", struct.pack(">IIBBBBB", 1, 1, 8, 2, 0, 0, 0))
        + part(b"IDAT", zlib.compress(n.to_bytes(4, "big")))
        + part(b"IEND", b"")
    )


def test(c):
    from huggingface_hub import CommitOperationAdd as Add

    token, shown = c.user("alice"), 20 if CONTROL else 200
    card = " ".join(f"![](sample-{n}.png)" for n in range(shown)).encode()
    c.api(token).create_repo("alice/gallery", private=True)
    c.api(token).create_commit(
        "alice/gallery", [Add("README.md", card)] + [Add(f"sample-{n}.png", png(n)) for n in range(200)], commit_message="Samples"
    )
    browser = Chromium(c.dir + "/chromium")
    try:
        browser.open(c.endpoint + "/login")
        browser.run(f"field = document.querySelector('[name=token]'); field.value = {token!r}; field.form.submit()")
        browser.wait("document.body.innerText.includes('Sign out')")
        browser.open(c.endpoint + "/alice/gallery")
        cookies = browser.call("Network.getCookies", urls=[c.endpoint])["cookies"]
        browser.open(c.endpoint + "/alice/gallery/tree/main")
        if not browser.run("document.body.innerText.includes('Sign out')"):
            raise Fault(
                f"after a card with {shown} images, the next page is {browser.run('document.title')!r}: the browser has {len(cookies)} cookies, and has dropped its login"
            )
    finally:
        browser.close()
    return f"still signed in after a card with {shown} images, with {len(cookies)} cookies"


run(test)
