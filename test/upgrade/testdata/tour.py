"""Makes every kind of change to a hub, and later checks that all of it is still there.

tour.py make RECORD    goes round until its input is closed, adding a line to RECORD for each round
tour.py check RECORD   downloads everything that RECORD lists
"""

import hashlib
import json
import os
import select
import sys
import tempfile
import uuid
from pathlib import Path

from huggingface_hub import CommitOperationAdd, HfApi

api = HfApi()


def digests(files: dict[str, bytes]) -> dict[str, str]:
    return {path: hashlib.sha256(data).hexdigest() for path, data in files.items()}


def commit(repo: str, files: dict[str, bytes], **options):
    changes = [CommitOperationAdd(path, data) for path, data in files.items()]
    return api.create_commit(repo, changes, commit_message="change", **options)


def check(record: dict) -> None:
    for revision, want in record["revisions"].items():
        with tempfile.TemporaryDirectory() as cache:
            folder = Path(api.snapshot_download(record["repo"], revision=revision, cache_dir=cache))
            got = digests({p.name: p.read_bytes() for p in folder.iterdir() if p.name != ".gitattributes"})
        assert got == want, f"{record['repo']} at {revision} has {got}, not {want}"
    states = {d.num: d.status for d in api.get_repo_discussions(record["repo"])}
    assert states == {1: "merged", 2: "open"}, states


def throw_away(source: str, name: str) -> None:
    """Uses the operations that delete, on a copy."""
    api.duplicate_repo(source, name)
    api.move_repo(name, name + "-moved")
    name += "-moved"
    for tag in api.list_repo_refs(name).tags:
        api.delete_tag(name, tag=tag.name)
    api.create_branch(name, branch="scratch")
    api.delete_branch(name, branch="scratch")
    commit(name, {"old.bin": os.urandom(200_000)})
    api.delete_file("old.bin", name)
    old = [f for f in api.list_lfs_files(name) if f.filename == "old.bin"]
    api.permanently_delete_lfs_files(name, old)
    api.super_squash_history(name)
    api.delete_repo(name)


def make() -> dict:
    repo = f"{api.whoami()['name']}/{uuid.uuid4().hex}"
    api.create_repo(repo)
    api.update_repo_settings(repo, private=True)
    first = {"weights.bin": os.urandom(1_500_000), "config.json": os.urandom(8).hex().encode()}
    first_id = commit(repo, first).oid
    api.create_tag(repo, tag="v1")
    api.create_branch(repo, branch="side")
    changed = {"weights.bin": first["weights.bin"][:1_000_000] + os.urandom(300_000)}
    commit(repo, changed, parent_commit=first_id)
    side, merged, proposed = ({name: os.urandom(100_000)} for name in ("side.bin", "merged.bin", "proposed.bin"))
    commit(repo, side, revision="side")
    commit(repo, merged, create_pr=True)
    api.comment_discussion(repo, 1, "fine")
    api.merge_pull_request(repo, 1)
    commit(repo, proposed, create_pr=True)
    throw_away(repo, repo + "-copy")

    main = first | changed | merged
    revisions = {"main": main, "v1": first, first_id: first, "side": first | side, "refs/pr/2": main | proposed}
    return {"repo": repo, "revisions": {name: digests(files) for name, files in revisions.items()}}


def main() -> None:
    verb, path = sys.argv[1:]
    if verb == "check":
        lines = Path(path).read_text().splitlines()
        assert lines, "nothing was recorded"
        for line in lines:
            check(json.loads(line))
        return
    while True:
        record = make()
        check(record)
        with open(path, "a") as out:
            print(json.dumps(record), file=out)
        if select.select([sys.stdin], [], [], 0.2)[0]:
            return


main()
