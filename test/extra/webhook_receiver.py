"""Receives a webhook's events, and parses them with huggingface_hub's own model. The argument is the granary binary."""

import os
import queue
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from huggingface_hub import HfApi, WebhookPayload

received: queue.Queue[tuple[str, bytes]] = queue.Queue()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        received.put((self.headers["X-Webhook-Secret"], self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()


def expect(ref: str, old: str | None, new: str | None) -> WebhookPayload:
    secret, body = received.get(timeout=300)
    payload = WebhookPayload.model_validate_json(body)
    assert (secret, payload.event.scope, payload.event.action) == ("s3cret", "repo.content", "update"), payload
    assert [(r.ref, r.oldSha, r.newSha) for r in payload.updatedRefs or []] == [(ref, old, new)], payload
    return payload


server = HTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
add = [sys.argv[1], "webhook", "add", "admin", f"http://127.0.0.1:{server.server_port}/"]
subprocess.run(add, check=True, env=os.environ | {"WEBHOOK_SECRET": "s3cret"})

api, name = HfApi(), "admin/corpus"
api.create_repo(name, repo_type="dataset", private=True)
before = api.dataset_info(name).sha
commit = api.upload_file(path_or_fileobj=b"1", path_in_repo="a.txt", repo_id=name, repo_type="dataset").oid
api.create_tag(name, tag="v1", repo_type="dataset")
api.delete_tag(name, tag="v1", repo_type="dataset")

repo = expect("refs/heads/main", before, commit).repo
assert (repo.type, repo.name, repo.private, repo.owner.id) == ("dataset", name, True, api.whoami()["id"]), repo
assert (repo.url.web, repo.url.api) == (f"{api.endpoint}/datasets/{name}", f"{api.endpoint}/api/datasets/{name}"), repo
expect("refs/tags/v1", None, commit)
expect("refs/tags/v1", commit, None)
