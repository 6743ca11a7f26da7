"""Quick plain requests, for loads that the stock client would be too slow to make."""

import base64
import hashlib
import http.client
import json
import os
import time

from rig import RigError


class Caller:
    """One connection to a gateway."""

    def __init__(self, c, token=None, timeout=120):
        self.connection, self.token = http.client.HTTPConnection(c.endpoint.split("//")[1], timeout=timeout), token or c.token

    def ask(self, method, path, body=None, kind="application/json"):
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        try:
            self.connection.request(method, path, body, {"Authorization": "Bearer " + self.token, "Content-Type": kind})
            answer = self.connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as e:
            self.connection.close()
            return 0, repr(e).encode()

    def must(self, *request):
        status, body = self.ask(*request)
        if status // 100 != 2:
            raise RigError(f"{request[1]}: {status} {body[:300]}")
        return json.loads(body) if body else None

    def branch(self, repo, name, start):
        self.must("POST", f"/api/models/{repo}/branch/{name}", {"startingPoint": start})

    def commit(self, repo, lines, branch="main", summary="Update"):
        body = "\n".join(map(json.dumps, [{"key": "header", "value": {"summary": summary}}, *lines])).encode()
        return self.must("POST", f"/api/models/{repo}/commit/{branch}", body, "application/x-ndjson")["commitOid"]

    def push(self, repo, lines, head, **header):
        """Commits as `granary push` does once its files are uploaded, and returns the status and the answer."""
        start = (
            json.dumps(
                {"step": os.urandom(8).hex(), "part": 0, "parts": 1, "sender": base64.b64encode(os.urandom(16)).decode(), "head": head, **header}
            )
            + "\n"
        )
        body = start + "\n".join(map(json.dumps, [{"key": "header", "value": {"summary": "Push"}}, *lines]))
        return self.ask("POST", f"/api/models/{repo}/part/main?header={len(start)}", body.encode(), "application/x-ndjson")


def large(path, data):
    """Returns a commit's line for a large file that the repository has already."""
    return {"key": "lfsFile", "value": {"path": path, "algo": "sha256", "oid": hashlib.sha256(data).hexdigest(), "size": len(data)}}


def small(path, data):
    return {"key": "file", "value": {"path": path, "encoding": "base64", "content": base64.b64encode(data).decode()}}


def timed(work):
    began = time.time()
    return work(), time.time() - began


def ok(answer):
    if answer[0] // 100 != 2:
        raise RigError(f"{answer[0]} {answer[1][:300]}")
    return answer[1]
