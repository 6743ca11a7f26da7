"""X-Granary-Event falls across a restore, so a receiver that follows docs/webhooks.md ignores every later commit.

The operator accepts a loss, all control nodes restart twice, and the operator then restores the backup of the lost commits, as step 3 of
docs/control-nodes.md says. With --control they do not restart.
"""

import http.server
import json
import threading

from rig import CONTROL, main, until
from rig.backups import Operated

numbers = {}  # by commit


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        numbers[event["repo"]["headSha"]] = int(self.headers["X-Granary-Event"])
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def test(c):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.setup()
    c.granary("webhook", "add", "admin", f"http://127.0.0.1:{server.server_port}/")
    controls = c.names("control")

    def number_of_a_commit(text):
        commit = c.granary("push", "admin/m", c.folder("notes", {"notes.txt": text})).stdout.strip()
        return until("the event", lambda: numbers.get(commit))

    number_of_a_commit(b"first")
    c.take_backup()
    c.kill(*controls)
    c.empty(*controls[:3])
    c.start(*controls)
    until("the wait", lambda: "--accept-loss" in c.granary("control", "status", check=False).out)
    until("a leader", lambda: any(c.granary("control", "replace", name, "--accept-loss", check=False).returncode == 0 for name in controls[:3]))
    c.ready(*controls)
    for _ in range(0 if CONTROL else 2):
        c.kill(*controls)
        c.start(*controls)
        c.ready(*controls)
    before = number_of_a_commit(b"before the restore")
    c.restore()
    c.granary("fsck")
    after = number_of_a_commit(b"after the restore")
    return after > before, f"the number went from {before} to {after}, by {after - before:+}"


main(test, Operated())
