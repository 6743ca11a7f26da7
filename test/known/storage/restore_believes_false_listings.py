"""A restore fails if 20 hosts list every shard of the backup and give none, although the other 10 have theirs.

Right: the backup survives any 20 hosts, so the restore succeeds. With --control the 20 list only their own shards.
"""

import glob
import http.client
import http.server
import os
import threading

import rig


def refuse_shards(url):
    """Starts a proxy to a host that answers each read of a shard with 503. Returns its address."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def answer(self):
            body, status, reply = self.rfile.read(int(self.headers.get("Content-Length", 0))), 503, b"busy"
            if self.command == "POST" or "-8000000000000000-" in self.path:  # a listing, or the backup's index
                host = http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)
                host.request(self.command, self.path, body, dict(self.headers))
                got = host.getresponse()
                status, reply = got.status, got.read()
                host.close()
            self.send_response(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_POST = answer

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    server.handle_error = lambda *_: None  # a reader resets the connections that it no longer needs
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def test(c):
    c.start("--hosts", "30", "--gateways", "1")
    c.env["GRANARY_KEY"] = os.path.join(c.dir, "cluster.key")
    c.granary("control", "backup")
    c.kill(*c.names("control"))

    shards = {host: glob.glob(c.folder(host) + "/pieces-v1/*/*-8000000000000001-*") for host in c.names("host")}
    if any(len(paths) != 1 for paths in shards.values()):
        raise RuntimeError(f"not every host has one shard of the backup: {shards}")
    urls = {host: c.nodes[host]["url"] for host in shards}
    for host in c.names("host")[:20]:
        urls[host], own = refuse_shards(urls[host]), shards[host][0]
        for other in {f"{own[:-2]}{i:02x}" for i in range(30) if not rig.CONTROL} - {own}:
            os.link(own, other)

    hosts = ",".join(f"{host}={url}" for host, url in urls.items())
    done = c.granary("control", "restore", "--dir", os.path.join(c.tmp, "restored"), "--hosts", hosts, check=False)
    if done.returncode:
        return False, "ten hosts have good shards, and the restore failed: " + done.stderr.splitlines()[-1][:200]
    return True, "the restore read the backup from the ten honest hosts"


rig.main(test)
