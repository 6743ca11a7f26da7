"""A copy must land while others commit to other paths of its branch.

Four writers keep committing logs of their own. A job copies last/ to best/ up to ten times, and its config never changes.
With --control the config changes each time, so that no target is equal to its source."""

import base64
import json
import os
import threading

from rig import CONTROL, Cluster, main

NAMES = ["config.json", "state.json"]


def keep_logging(c, repo, path, done):
    while not done.is_set():
        file = {"path": path, "encoding": "base64", "content": base64.b64encode(os.urandom(8).hex().encode()).decode()}
        lines = [{"key": "header", "value": {"summary": "Log " + file["content"]}}, {"key": "file", "value": file}]
        c.http(f"/api/models/{repo}/commit/main", "\n".join(map(json.dumps, lines)).encode(), headers={"Content-Type": "application/x-ndjson"})


def test(c):
    api, done = c.api(), threading.Event()
    from huggingface_hub import CommitOperationCopy

    repo = api.create_repo("run").repo_id
    for i in range(4):
        threading.Thread(target=keep_logging, args=(c, repo, f"{i}.log", done), daemon=True).start()
    try:
        for step in range(10):
            c.commit(repo, {"last/config.json": b"[%d]" % (step if CONTROL else 0), "last/state.json": b'{"step": %d}' % step})
            try:
                api.create_commit(repo, [CommitOperationCopy(f"last/{name}", f"best/{name}") for name in NAMES], commit_message=f"Best is {step}")
            except OSError as e:
                if e.response.status_code != 412:
                    raise
                return False, f"the copy of step {step} was refused: {e.server_message}"
    finally:
        done.set()
    return True, "every copy has landed"


main(test, Cluster("--stagers=3"))
