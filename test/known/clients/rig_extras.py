"""Shared by some scripts in this folder: the Rust and JavaScript clients, and a proxy that can delay a request or lose an answer."""

import http.client
import http.server
import os
import socket
import subprocess
import threading

from rig import ROOT, RigError


def rust(c, *args, timeout=110, **env):
    """Makes one call with the Rust crate: see test/extra/rust."""
    return subprocess.run(
        [os.path.join(ROOT, ".venv/rust/bin/rust-client"), *args], env=c.env(**env), capture_output=True, text=True, timeout=timeout, check=False
    )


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
