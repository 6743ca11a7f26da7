"""Shared by some scripts in this folder: ways to run clients, and a proxy that can delay a request or lose an answer."""

import http.client
import http.server
import os
import signal
import socket
import subprocess
import threading

from rig import ROOT, RigError


def rust(c, *args, timeout=110, **env):
    """Makes one call with the Rust crate: see test/extra/rust."""
    return subprocess.run(
        [os.path.join(ROOT, ".venv/rust/bin/rust-client"), *args], env=c.env(**env), capture_output=True, text=True, timeout=timeout, check=False
    )


def large_folder(c, repo, folder, release, only=None, kill=None, endpoint=None):
    """Runs upload_large_folder, and returns its exit code. kill ends its process "before" its first commit reaches the hub, or "after"
    that has landed and before the answer arrives."""
    pid_file = os.path.join(c.tmp, "large_folder.pid")

    def kill_job():
        os.kill(int(open(pid_file).read()), signal.SIGKILL)

    def before(_, path):
        if kill == "before" and "/commit/" in path:
            kill_job()
            raise ConnectionError

    def after(_, path):
        if kill == "after" and "/commit/" in path:
            kill_job()
        return True

    code = f"""
        with open({pid_file!r}, "w") as f:
            f.write(str(os.getpid()))
        api.upload_large_folder({repo!r}, {folder!r}, repo_type="model", allow_patterns={only!r}, num_workers=1, print_report=False)"""
    r = c.python(code, release=release, endpoint=proxy(c.endpoint, before, after) if kill else endpoint)
    if kill and r.returncode != -signal.SIGKILL:
        raise RigError("the upload was not killed: " + r.stderr[-300:])
    return r.returncode


def node(c, code, *args, **env):
    """Runs code in a new process of the JavaScript client, where `hub` is its module and `repo` the options for admin/m. Returns its output."""
    head = """
import * as hub from "@huggingface/hub";
import fs from "node:fs";
const repo = { repo: { type: "model", name: "admin/m" }, hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN };
"""
    command = ["node", "--input-type=module", "-e", head + code, *args]
    r = subprocess.run(command, cwd=os.path.join(ROOT, ".venv/js"), env=c.env(**env), capture_output=True, text=True, timeout=110, check=False)
    if r.returncode:
        raise RigError("the JavaScript program failed: " + r.stderr[-1500:])
    return r.stdout


def proxy(upstream, before=lambda method, path: None, after=lambda method, path: True, seen=lambda path, body: None):
    """Passes requests on unchanged. before runs ahead of each; if after returns False, the answer is lost."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            seen(self.path, body)
            before(self.command, self.path)
            up = http.client.HTTPConnection(upstream.split("//")[1])
            up.request(self.command, self.path, body or None, dict(self.headers))
            r = up.getresponse()
            data = r.read()
            up.close()
            if not after(self.command, self.path):
                self.close_connection = True
                return self.connection.shutdown(socket.SHUT_RDWR)
            self.send_response_only(r.status)
            for k, v in r.getheaders():
                if k.lower() != "transfer-encoding":
                    self.send_header(k, v)
            if r.getheader("Content-Length") is None and self.command != "HEAD":
                self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = serve

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None  # a client has left
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
