"""One answer to `hf auth login`'s polling is lost on the way. The login must still finish, or fail."""

import http.server
import os
import re
import subprocess
import threading

from rig import CONTROL, Browser, Fault, run


def lossy_proxy(c, dropped):
    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *args):
            pass

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = c.http(self.command, self.path, None, body or None, dict(self.headers), follow=False)
            if self.path == "/oauth/token" and reply.ok and not dropped and not CONTROL:
                dropped.append(True)
                return  # the connection closes with no answer
            self.send_response(reply.status)
            self.send_header("Content-Type", reply.headers["Content-Type"])
            self.send_header("Content-Length", str(len(reply.body)))
            self.end_headers()
            self.wfile.write(reply.body)

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    c.provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    browser, dropped = Browser(c, "a"), []
    browser.sign_in().must()
    login = subprocess.Popen(
        [".venv/current/bin/hf", "auth", "login", "--format", "human"],
        text=True,
        env={**os.environ, "HF_ENDPOINT": lossy_proxy(c, dropped), "PYTHONUNBUFFERED": "1"},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    try:
        code = next(m[0] for line in login.stdout if (m := re.search(r"[A-Z2-7]{4}-[A-Z2-7]{4}-[A-Z2-7]{4}", line)))
        form = {"user_code": code, "answer": "approve", "access": "write"}
        result = browser.go("/login/device", form).must().url
        try:
            login.wait(20)
        except subprocess.TimeoutExpired:
            if not dropped:
                raise
            page, again = browser.go(result), browser.go("/login/device", form)
            try:
                login.wait(10)
            except subprocess.TimeoutExpired:
                raise Fault(
                    f"`hf auth login` still waits, with no token. The page says {page.text[17:56]!r}, and approving again gets {again!r:.130}"
                )
    finally:
        login.kill()
    if login.returncode and not dropped:
        raise RuntimeError(login.stdout.read())
    if login.returncode == 0 and not c.whoami(open(os.environ["HF_HOME"] + "/token").read().strip()).ok:
        raise Fault("`hf auth login` saved a token that does not work")
    return f"`hf auth login` ended with status {login.returncode}"


run(test)
