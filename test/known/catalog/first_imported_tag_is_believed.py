"""A commit id means one tree for good, or is not found.

A writer makes the id of another hub's commit, which this hub has never seen, give their own files. They do it once with a
tag, and once with `granary import` from a source that lists other files under that id. The source has only Hugging Face's API.
With --control the tag's id is that of a commit on this hub, which is refused, and the source lists the commit's real files, which must arrive.
"""

import hashlib
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import CONTROL, Cluster, RigError, main


def git_id(kind, body):
    return hashlib.sha1(b"%s %d\0%s" % (kind, len(body), body)).hexdigest()


def commit_of(config):
    """Returns git's id of a first commit whose only file is config.json."""
    tree = git_id(b"tree", b"100644 config.json\0" + bytes.fromhex(git_id(b"blob", config)))
    person = "Ann <ann@example.com> 1700000000 +0100"
    return git_id(b"commit", f"tree {tree}\nauthor {person}\ncommitter {person}\n\nRelease\n".encode())


def serve(commit, config):
    """Starts a hub whose repositories are at that commit, and have that config.json."""
    answers = {
        "/revision/": json.dumps({"sha": commit}).encode(),
        "/refs": json.dumps({"branches": [{"name": "main", "ref": "refs/heads/main", "targetCommit": commit}], "tags": []}).encode(),
        "/tree/": json.dumps([{"type": "file", "path": "config.json", "size": len(config), "oid": git_id(b"blob", config)}]).encode(),
        "/resolve/": config,
    }

    class Source(BaseHTTPRequestHandler):
        def do_GET(self):
            body = next((body for part, body in answers.items() if part in self.path), b"")
            self.send_response(200 if body else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Source)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def tag_is_believed(c, writer):
    admin = c.api()
    admin.create_repo("admin/source")
    known = admin.upload_file(repo_id="admin/source", path_in_repo="model.bin", path_or_fileobj=os.urandom(100_000)).oid
    commit = known if CONTROL else "607a30d783dfa663caf39e06633721c8d4cfcd7e"
    writer.create_repo("lab/model")
    other = os.urandom(100_000)
    writer.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=other)
    c.http("POST", "/api/models/lab/model/tag/main", {"tag": "imported/" + commit}, token=writer.token)
    return c.get("lab/model", "model.bin", commit)[1] == other


def source_is_believed(c, writer):
    real, other = b'{"layers": 12}', b'{"layers": 24}'
    commit = commit_of(real)
    done = c.granary("import", "lab/copy", "--from", serve(commit, real if CONTROL else other), token=writer.token, check=False)
    got = c.get("lab/copy", "config.json", commit)
    if CONTROL and got[1] != real:
        raise RigError(f"a writer's honest import does not answer for its id: {got} {done.stderr}")
    return got[1] == other


def test(c):
    c.granary("org", "add", "lab")
    writer = c.api(c.user("bob", "lab", "write"))
    ways = [way for way, believed in (("a tag", tag_is_believed), ("an import", source_is_believed)) if believed(c, writer)]
    if ways:
        return False, f"after {' and after '.join(ways)}, an id gives files that a writer chose, and that its commit never had"
    return True, "each id gives no files but its own"


main(test, Cluster("--stagers=3"))
