"""Downloads a version, waits for a line on standard input, and then asks for the hub's latest in every way at once.

Arguments: the repository, and what must then happen: "fail", "succeed", "either", or "fail downloads".
Nothing may give the old version, or say that something is absent.
"""

import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import huggingface_hub
from huggingface_hub import HfApi, hf_hub_download, snapshot_download

repo, outcome = sys.argv[1:]
api = HfApi()
NAME = "weights.bin"


def read(*path):
    with open(os.path.join(*path), "rb") as f:
        return f.read()


def download(whole, place, revision=lambda: "main"):
    """Returns a download that has been run once, into a folder of its own."""
    options: dict[str, Any] = {place: tempfile.mkdtemp()}

    def run():
        if whole:
            return read(snapshot_download(repo, revision=revision(), **options), NAME)
        return read(hf_hub_download(repo, NAME, revision=revision(), **options))

    assert run() == b"old"
    return lambda: run() == b"new"


commit = api.repo_info(repo).sha
checks = {
    "file": download(False, "cache_dir"),
    "file in a folder": download(False, "local_dir"),
    "snapshot": download(True, "cache_dir"),
    "snapshot in a folder": download(True, "local_dir"),
    "file in a folder, by commit id": download(False, "local_dir", lambda: commit),
    "snapshot in a folder, by commit id": download(True, "local_dir", lambda: commit),
}
if outcome != "fail downloads":
    if hasattr(api, "resolve_revision"):
        api.resolve_revision(repo)
        checks["resolve_revision"] = lambda: api.resolve_revision(repo).resolved == commit
    checks["file_exists"] = lambda: api.file_exists(repo, NAME)
    checks["repo_exists"] = lambda: api.repo_exists(repo)
    checks["revision_exists"] = lambda: api.revision_exists(repo, "main")
    if not huggingface_hub.__version__.startswith("0."):  # which takes any exception for a missing file
        checks["HfFileSystem.exists"] = lambda: huggingface_hub.HfFileSystem().exists(f"{repo}/{NAME}")


def verdict(check):
    try:
        return "succeed" if check() else "an old or false answer"
    except Exception as e:  # noqa: BLE001 - each client release fails with its own types
        print(repr(e)[:300], file=sys.stderr)
        return "fail"


print("ready", flush=True)
commit = input()
with ThreadPoolExecutor(len(checks)) as pool:
    verdicts = dict(zip(checks, pool.map(verdict, checks.values())))
allowed = ["fail", "succeed"] if outcome == "either" else outcome.split()[:1]
wrong = {name: got for name, got in verdicts.items() if got not in allowed}
assert not wrong, wrong
for folder, folders, _ in os.walk(tempfile.gettempdir()):
    assert ".no_exist" not in folders, f"{folder} remembers a file as missing"
