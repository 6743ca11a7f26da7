"""A tag keeps its last three commits whole, also while it is moved by deleting it and making it again.

`prod` has been on releases 1, 2 and 3, and is rolled back to 2. Between the two commands a tidying script purges the files that
list_lfs_files gives to main and the head lacks. With --control it runs just before the deletion.
With `late`, the tag stays deleted for 11 minutes, and a squash or a retention pass comes in place of the purge."""

import os
import sys

from rig import CONTROL, run, sha


def purge(c, repo, head):
    old = [f for f in c.api.list_lfs_files(repo) if f.ref == "main" and f.file_oid != sha(head)]
    if old:
        c.api.permanently_delete_lfs_files(repo, old)


def squash(c, repo, _):
    c.api.super_squash_history(repo)


def retention(c, repo, _):
    c.granary("retain", repo, "--last", "1")
    c.granary("gc")


def test(c):
    from huggingface_hub.errors import HfHubHTTPError

    late, runs, faults = "late" in sys.argv, {}, []
    for tidy in [squash, retention] if late else [purge]:
        repo, releases = c.api.create_repo(tidy.__name__).repo_id, []
        for n in range(5):
            data = os.urandom(200_000)
            releases.append((c.put(repo, {"model.safetensors": data}).oid, data))
            if n in (1, 2):
                c.api.delete_tag(repo, tag="prod")
            if n < 3:
                c.api.create_tag(repo, tag="prod", revision=releases[n][0])
        runs[tidy] = repo, releases

    def tidy_all():
        for tidy, (repo, releases) in runs.items():
            try:
                tidy(c, repo, releases[-1][1])
            except HfHubHTTPError as e:
                print(tidy.__name__, "was refused:", e.server_message)

    if CONTROL:
        tidy_all()
    for repo, _ in runs.values():
        c.api.delete_tag(repo, tag="prod")
    if late:
        c.let_time_pass("11m")
    if not CONTROL:
        tidy_all()
    for tidy, (repo, releases) in runs.items():
        try:
            c.api.create_tag(repo, tag="prod", revision=releases[1][0])
            remade = "was made again"
        except HfHubHTTPError as e:
            remade = f"could not be made again ({e.response.status_code})"
        lost = [n + 1 for n, (commit, data) in enumerate(releases[:3]) if c.get(repo, commit, "model.safetensors")[1] != data]
        if lost:
            print(c.granary("undo", "list", repo).stdout)
            faults.append(f"a {tidy.__name__} inside the move took releases {lost}, and prod {remade}")
    return faults, "prod was rolled back, and its three releases are whole"


run(test)
