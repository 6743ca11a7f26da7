"""The Versity S3 gateway, which `make test-setup` installs, and a proxy in front of it."""

import atexit
import collections
import http.client
import http.server
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import urllib.parse

from rig import Deployment, until
from rig.hub import reserve_port


class S3:
    """Has the bucket `lab`. `fault(handler, body)` runs before each request, and returns true if it has answered."""

    def __init__(self):
        self.tmp, self.fault = tempfile.mkdtemp(prefix="s3-"), lambda h, body: False
        self.bucket, self.credentials = os.path.join(self.tmp, "root", "lab"), os.path.join(self.tmp, "credentials")
        os.makedirs(self.bucket)
        with open(self.credentials, "w") as f:
            f.write("[default]\naws_access_key_id = granary\naws_secret_access_key = only-for-tests\n")
        port = reserve_port()
        flags = ["--quiet", "--keep-alive", "--port", f"127.0.0.1:{port}", "--access", "granary", "--secret", "only-for-tests"]
        self.server = subprocess.Popen(
            [".tools/versitygw", *flags, "posix", "--nometa", os.path.dirname(self.bucket)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        atexit.register(self.close)
        until("the S3 server", lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
        s3 = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def ask(self, body):
                """Returns the real server's answer."""
                to = http.client.HTTPConnection("127.0.0.1", port)
                to.request(self.command, self.path, body or None, dict(self.headers))
                r = to.getresponse()
                answer = r.status, r.read(), r.getheaders()
                to.close()
                return answer

            def answer(self, status, body=b"", headers=()):
                self.send_response_only(status)
                headers = {k.title(): v for k, v in dict(headers).items() if k.lower() not in ("transfer-encoding", "connection")}
                for header in {"Content-Length": str(len(body)), **headers}.items():
                    self.send_header(*header)
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body)
                return True

            def refuse(self, status, code, message=""):
                return self.answer(
                    status, f"<Error><Code>{code}</Code><Message>{message or code}</Message></Error>".encode(), {"Content-Type": "application/xml"}
                )

            def serve(self):
                length = int(self.headers.get("Content-Length", 0))
                body = self.rfile.read(length)
                if len(body) < length:
                    raise ConnectionError
                if self.headers.get("Transfer-Encoding") == "chunked":
                    del self.headers["Transfer-Encoding"]
                    while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
                        body += chunk
                s3.fault(self, body) or self.answer(*self.ask(body))

            do_GET = do_HEAD = do_PUT = do_DELETE = serve

        http.server.ThreadingHTTPServer.request_queue_size = 1024
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        proxy.handle_error = lambda *_: None
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{proxy.server_port}"

    def address(self, prefix):
        return f"s3://lab/{prefix}?" + urllib.parse.urlencode({"endpoint": self.url, "region": "us-east-1", "credentials": self.credentials})

    def shards(self, prefix=""):
        return shards_in(os.path.join(self.bucket, prefix))

    def close(self):
        self.server.kill()
        self.server.wait()
        shutil.rmtree(self.tmp, ignore_errors=True)


def is_shard(path):
    name = path.rsplit("/", 1)[-1]
    return len(name) == 36 and name[16] == name[33] == "-"


def shards_in(folder):
    return sorted(os.path.join(d, n) for d, _, names in os.walk(folder) for n in names if is_shard(n))


class InS3(Deployment):
    """A deployment whose hosts all keep their shards in one S3 server."""

    def __init__(self, hosts=30, **more):
        super().__init__(hosts=hosts, config={"host": {"capacity": "10GB"}}, **more)
        self.s3 = S3()

    def dir(self, name):
        on_disk = super().dir(name)
        return self.s3.address(name) if name.startswith("host") and os.path.isdir(on_disk) else on_disk

    def states(self):
        return dict(collections.Counter(n["state"] for n in self.status()["nodes"] if n["role"] == "host"))
