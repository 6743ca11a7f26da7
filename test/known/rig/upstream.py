"""A stand-in for the public Hub on loopback. It has the three routes that an importer calls, in the forms that huggingface_hub parses."""

import hashlib
import http.client
import http.server
import json
import re
import threading
import time
import urllib.parse

from rig import LEAST, Cluster

# The rig's own requests use http.client, which skips only the interim answer 100. A slow import also sends 102.
_read_status = http.client.HTTPResponse._read_status
http.client.HTTPResponse._read_status = lambda self: tuple(100 if part == 102 else part for part in _read_status(self))


class Large(bytes):
    """The content of a file in LFS."""


def blob(data):
    return hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest()


def entry(path, data):
    if not isinstance(data, Large):
        return {"type": "file", "oid": blob(data), "size": len(data), "path": path}
    sha = hashlib.sha256(data).hexdigest()
    pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{sha}\nsize {len(data)}\n".encode()
    return {
        "type": "file",
        "oid": blob(pointer),
        "size": len(data),
        "path": path,
        "lfs": {"oid": sha, "size": len(data), "pointerSize": len(pointer)},
    }


class Upstream:
    """`fault(handler)` runs before each request, and returns true if it has answered. `asked` lists the times and paths."""

    def __init__(self):
        self.refs, self.commits, self.listings, self.asked, self.fault, self.renamed = {}, {}, {}, [], lambda h: False, {}
        up = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def answer(self, status, body=b"", **headers):
                body = body if isinstance(body, bytes) else json.dumps(body).encode()
                self.send_response(status)
                for name, value in {"Content-Length": len(body), **headers}.items():
                    self.send_header(name.replace("_", "-"), str(value))
                self.end_headers()
                self.wfile.write(body)
                return True

            def do_GET(self):
                up.asked.append((time.time(), self.path, dict(self.headers)))
                up.fault(self) or up.serve(self)

        http.server.ThreadingHTTPServer.request_queue_size = 256
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def put(self, repo, files, ref="main"):
        """Makes a commit that has exactly these files. A dataset's name starts with datasets/."""
        listing = [entry(*f) for f in sorted(files.items())]
        sha = hashlib.sha1(json.dumps([repo, len(self.commits), listing]).encode()).hexdigest()
        self.commits[sha], self.listings[sha] = files, listing
        self.refs.setdefault(repo, {}).update({ref: sha, sha: sha})
        return sha

    def down(self):
        self.fault = lambda h: h.answer(503, b"down")

    def serve(self, h):
        url = urllib.parse.urlsplit(h.path)
        if m := re.fullmatch(r"/api/(models|datasets)/([^/]+(?:/[^/]+)?)/(revision|tree)/([^/]+)", url.path):
            repo, route, rev, path = ("datasets/" if m[1] == "datasets" else "") + m[2], m[3], m[4], ""
        elif m := re.fullmatch(r"/(.+?)/(resolve)/([^/]+)/(.+)", url.path):
            repo, route, rev, path = m.groups()
        else:
            return h.answer(404)
        if repo in self.renamed:
            return h.answer(307, Location=h.path.replace(repo.removeprefix("datasets/"), self.renamed[repo].removeprefix("datasets/"), 1))
        if repo not in self.refs:
            return h.answer(401, {"error": "Invalid username or password."})
        sha = self.refs[repo].get(urllib.parse.unquote(rev))
        if not sha:
            return h.answer(404, {"error": "Invalid rev id"}, X_Error_Code="RevisionNotFound")
        if route == "revision":
            return h.answer(200, {"id": repo, "sha": sha, "lastModified": "2025-01-01T00:00:00.000Z", "private": False, "gated": False})
        if route == "tree":
            at = int(urllib.parse.parse_qs(url.query).get("cursor", [0])[0])
            more = {"Link": f'<{self.url}{url.path}?recursive=true&cursor={at + 1000}>; rel="next"'} if at + 1000 < len(self.listings[sha]) else {}
            return h.answer(200, self.listings[sha][at : at + 1000], **more)
        data = self.commits[sha].get(urllib.parse.unquote(path))
        if data is None:
            return h.answer(404, X_Error_Code="EntryNotFound")
        if m := re.fullmatch(r"bytes=(\d+)-(\d+)", h.headers.get("Range", "")):
            return h.answer(206, data[int(m[1]) : int(m[2]) + 1], Content_Range=f"bytes {m[1]}-{m[2]}/{len(data)}")
        return h.answer(200, data)


class Mirroring(Cluster):
    """A hub whose upstream is a second cluster. front(url) may give an address that stands before that one."""

    def __init__(self, *flags, front=lambda url: url):
        super().__init__(*flags)
        self.upstream, self.front = Cluster(*LEAST, "--anonymous-read"), front

    def __enter__(self):
        self.upstream.__enter__()
        self.flags += ("--upstream=" + self.front(self.upstream.endpoint),)
        return super().__enter__()

    def end_nodes(self):
        super().end_nodes()
        self.upstream.__exit__()

    def publish_upstream(self, repo, files):
        """Returns the upstream's description of the model."""
        up = self.upstream
        up.granary("org", "add", repo.split("/")[0], check=False)
        up.python(
            f"api.create_repo({repo!r}, private=False, exist_ok=True); api.upload_folder(repo_id={repo!r}, folder_path={up.folder('files', files)!r})"
        )
        return json.loads(up.http("/api/models/" + repo)[1])


def front(upstream, before=lambda path: None):
    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            before(self.path)
            if "/gpt2" in self.path:
                self.send_response(307)
                self.send_header("Location", self.path.replace("/gpt2", "/acme/model", 1))
                return self.end_headers()
            up = http.client.HTTPConnection(upstream.split("//")[1])
            up.request(self.command, self.path, body or None, dict(self.headers))
            r = up.getresponse()
            data = r.read()
            self.send_response_only(r.status)
            for k, v in r.getheaders():
                if k.lower() != "transfer-encoding":
                    self.send_header(k, v)
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_HEAD = do_POST = serve

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
