"""Makes one call of the stock client for each line of JSON on its input, and answers with a line."""

import json
import sys

from huggingface_hub import (
    CommitOperationAdd,
    HfApi,
    constants,
    errors,
    hf_hub_download,
    snapshot_download,
)

# The client writes, and so resumes, in steps of 10 MiB. This lets a small file be resumed too.
constants.DOWNLOAD_CHUNK_SIZE = 16 << 10

ABSENT = (errors.RepositoryNotFoundError, errors.RevisionNotFoundError, errors.EntryNotFoundError)


def call(request: dict) -> str:
    repo = request["Repo"]
    if request["Push"]:
        files = [CommitOperationAdd(name, path) for name, path in request["Push"].items()]
        parent = request["Parent"] or None
        return HfApi().create_commit(repo, files, commit_message="Push", parent_commit=parent).oid
    if request["File"]:
        return str(hf_hub_download(repo, request["File"]))
    return str(snapshot_download(repo))


def main() -> None:
    replies, sys.stdout = sys.stdout, sys.stderr
    for line in sys.stdin:
        reply: dict
        try:
            reply = {"Result": call(json.loads(line))}
        except Exception as e:  # noqa: BLE001
            absent = isinstance(e, ABSENT) and not isinstance(e, errors.LocalEntryNotFoundError)
            reply = {"Error": repr(e)[:300], "Absent": absent}
        print(json.dumps(reply), file=replies, flush=True)


main()
