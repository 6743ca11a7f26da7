"""Downloads while the revision moves. Each download must be all of one commit, or fail.

Arguments: the repository, and "xet" or "plain".
"""

import functools
import hashlib
import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import huggingface_hub
from huggingface_hub import (
    CommitOperationAdd,
    HfApi,
    HfFileSystem,
    file_download,
    hf_hub_download,
    snapshot_download,
)
from huggingface_hub.utils import HfHubHTTPError

repo, xet = sys.argv[1], sys.argv[2] == "xet"
version = huggingface_hub.__version__
api = HfApi()
SIZES = {"config.json": 64, "weights.bin": 300_000}
contents: dict[str | None, dict[str, bytes]] = {}  # of each commit


def commit(revision="main", **options):
    files = {name: os.urandom(size // 2).hex().encode() for name, size in SIZES.items()}
    added = [CommitOperationAdd(name, data) for name, data in files.items()]
    made = api.create_commit(repo, added, commit_message="next", revision=revision, **options)
    contents[made.oid] = files
    return made.oid


def read(path):
    with open(path, "rb") as f:
        return f.read()


def forget_cookies():
    huggingface_hub.get_session().cookies.clear()


def refused(action):
    try:
        action()
    except HfHubHTTPError as e:
        return e.response.status_code == 412
    return False


# The client is not changed, only delayed: `between` runs after a HEAD and before the bytes are fetched.
between: list = []
fetch = file_download._download_to_tmp_and_move


def delayed_fetch(*args, **kwargs):
    while between:
        between.pop()()
    return fetch(*args, **kwargs)


file_download._download_to_tmp_and_move = delayed_fetch


def download(name, revision="main", place="cache_dir"):
    options: dict[str, Any] = {place: tempfile.mkdtemp()}
    return read(hf_hub_download(repo, name, revision=revision, **options))


def check_move(name, revision, place, move):
    forget_cookies()
    before = api.repo_info(repo, revision=revision).sha
    assert download(name, revision, place) == contents[before][name]
    forget_cookies()
    between.append(move)
    try:
        got = download(name, revision, place)
    except Exception as e:  # noqa: BLE001 - each client release fails with its own types
        # Only 1.32 hides that it will fetch a large file without Xet. A recreated repository has lost the commit.
        assert move is recreate or (version.startswith("1.") and not xet and "412" in str(e)), (name, revision, e)
    else:
        assert got == contents[before][name], f"{name} at {revision} has another commit's bytes"
    assert not between
    # The same process, with whatever cookies it now has, gets the new version.
    assert download(name, revision, place) == contents[api.repo_info(repo, revision=revision).sha][name]


def retag():
    api.delete_tag(repo, tag="release")
    api.create_tag(repo, tag="release", revision=commit())


def recreate():
    api.move_repo(repo, repo + os.urandom(4).hex())
    api.create_repo(repo)
    commit()


api.create_repo(repo)
api.create_tag(repo, tag="release", revision=commit())
commit(create_pr=True)
for name in SIZES:
    check_move(name, "main", "cache_dir", commit)
    check_move(name, "main", "local_dir", commit)
    check_move(name, "release", "cache_dir", retag)
    check_move(name, "refs/pr/1", "cache_dir", lambda: commit("refs/pr/1"))
for name in SIZES:
    check_move(name, "main", "cache_dir", recreate)

# A second download, of the next version, overtakes the first and shares its cookies.
check_move("weights.bin", "main", "cache_dir", lambda: (commit(), download("weights.bin")))
# The client loses its cookies, as it does when a connection fails in any thread.
check_move("weights.bin", "main", "cache_dir", lambda: (commit(), forget_cookies()))

# A download that found its file in the cache leaves nothing that spoils the next.
cache = tempfile.mkdtemp()
hf_hub_download(repo, "weights.bin", cache_dir=cache)
forget_cookies()
hf_hub_download(repo, "weights.bin", cache_dir=cache)
head = commit()
assert read(hf_hub_download(repo, "weights.bin", cache_dir=cache)) == contents[head]["weights.bin"]

between.append(commit)
folder = snapshot_download(repo, local_dir=tempfile.mkdtemp(), max_workers=1)
assert {name: read(os.path.join(folder, name)) for name in SIZES} == contents[head]

# Threads race with commits. The cache names each blob after its content, so it shows any mix.
cache = tempfile.mkdtemp()
with ThreadPoolExecutor(7) as pool:
    commits = pool.submit(lambda: [commit() for _ in range(12)])

    def poll(name):
        while not commits.done():
            refused(lambda: hf_hub_download(repo, name, cache_dir=cache))

    list(pool.map(poll, list(SIZES) * 3))
    commits.result()
blobs = os.path.join(cache, "models--" + repo.replace("/", "--"), "blobs")
for etag in os.listdir(blobs):
    if not etag.endswith(".incomplete"):
        data = read(os.path.join(blobs, etag))
        assert etag in (hashlib.sha256(data).hexdigest(), hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest())

# An open file is read in blocks, with no HEAD.
fs, head = HfFileSystem(), commit()
for name in SIZES:
    with fs.open(f"{repo}/{name}", block_size=8, cache_type="none") as f:
        assert f.read(8) == contents[head][name][:8]
        api.upload_file(path_or_fileobj=os.urandom(8), path_in_repo="other", repo_id=repo)
        assert f.read(8) == contents[head][name][8:16]
        head = commit()
        assert refused(lambda: f.read(8)), f"{name} was read from two commits"
    assert fs.read_bytes(f"{repo}/{name}") == contents[head][name]
    fs.invalidate_cache()
    assert fs.read_bytes(f"{repo}/{name}", 8, 16) == contents[head][name][8:16]

# Nothing that the process does meanwhile lets an open file go on in another version.
name = "weights.bin"
for meanwhile in (
    lambda: api.list_repo_files(repo),
    lambda: list(api.list_repo_tree(repo)),
    lambda: api.get_paths_info(repo, name),
    lambda: fs.read_bytes(f"{repo}/{name}"),
    fs.invalidate_cache,
):
    fs.invalidate_cache()
    with fs.open(f"{repo}/{name}", block_size=8, cache_type="none") as f:
        assert f.read(8) == contents[head][name][:8]
        head = commit()
        meanwhile()
        assert refused(lambda: f.read(8)), "an open file went on in another version"
        api.list_repo_files(repo)
        assert refused(lambda: f.read(8)), "a refused file went on in another version"
fs.invalidate_cache()
fs.find(repo)
assert fs.read_bytes(f"{repo}/{name}", 8, 16) == contents[head][name][8:16]


def in_child(action):
    child = multiprocessing.get_context("fork").Process(target=lambda: os._exit(0 if action() else 1))
    child.start()
    child.join()
    return child.exitcode == 0


def in_thread(action):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(action).result()


def after_failed_connection(action):
    forget_cookies()
    return action()


# Each of these goes on reading without the cookies. The first repository will not do, since its name has
# just been reassigned, and so all of its files count as replaced.
repo += "-reads"
api.create_repo(repo)
head = commit()
for elsewhere in (in_child, in_thread, after_failed_connection):
    steady = f"steady-{elsewhere.__name__}.bin"
    api.upload_file(path_or_fileobj=bytes(range(16)), path_in_repo=steady, repo_id=repo)
    fs.invalidate_cache()
    moving, still = (fs.open(f"{repo}/{name}", block_size=8, cache_type="none") for name in ("weights.bin", steady))
    assert moving.read(8) + still.read(8) == contents[head]["weights.bin"][:8] + bytes(range(8))
    head = commit()
    assert elsewhere(lambda f=moving: refused(lambda: f.read(8))), f"{elsewhere.__name__} read from two commits"
    assert elsewhere(lambda f=moving: api.list_repo_files(repo) and refused(lambda: f.read(8))), elsewhere.__name__
    assert elsewhere(lambda f=still: f.read(8) == bytes(range(8, 16)))
    # This thread has read a part too, so it must be refused before it can open the new version.
    assert refused(lambda f=moving: f.read(8))


def opens_afresh(path, start, expected):
    fs.invalidate_cache()
    return fs.read_bytes(path, start, len(expected)) == expected[start:]


# Once the cache is emptied, an open file lists its folder again by itself. Only its old size gives it away.
for size in (40_000, 80_000):
    name, data = f"resized-{size}.bin", os.urandom(size)
    api.upload_file(path_or_fileobj=os.urandom(60_000), path_in_repo=name, repo_id=repo)
    fs.invalidate_cache()
    begun, unread = (fs.open(f"{repo}/{name}", block_size=block) for block in (4096, None))
    begun.read(5000)
    api.upload_file(path_or_fileobj=data, path_in_repo=name, repo_id=repo)
    fs.invalidate_cache()
    assert in_child(lambda f=begun: refused(f.read)), "a worker went on in a version of another size"
    assert in_child(lambda f=unread: refused(lambda: f.read(8))), "a worker read a version as far as another's size"
    assert in_child(functools.partial(opens_afresh, f"{repo}/{name}", 9096, data)), "a new reader was refused"
