"""A new HfFileSystem must be able to read a file that nobody replaces while it runs.

It reads the README, finds the shards with a recursive glob, and reads the start of one that was replaced before the process began.
With --control it does not read the README."""

from rig import CONTROL, Cluster, main

PUT = """
api.create_repo("rows", repo_type="dataset", exist_ok=True)
files = {"README.md": b"# Rows", "train/0.parquet": os.urandom(50000), "test/0.parquet": os.urandom(50000)}
api.create_commit("admin/rows", [CommitOperationAdd(*f) for f in files.items()], commit_message="Rows", repo_type="dataset")
"""
READ = """
fs = HfFileSystem()
if sys.argv[1] == "False":
    fs.read_text("datasets/admin/rows/README.md")
for shard in fs.glob("datasets/admin/rows/**/*.parquet"):
    fs.open(shard).read(4)
"""


def test():
    with Cluster() as c:
        c.python(PUT, check=True)
        c.python(PUT, check=True)
        runs = {release: c.python(READ, str(CONTROL), release=release) for release in ("current", "1.32", "0.36")}
        for r in runs.values():
            print(r.stderr[-400:])
        refused = [release for release, r in runs.items() if r.returncode]
        if refused:
            return False, "a process that began after the last commit was refused, with the clients " + ", ".join(refused)
        return True, "each client read the shards"


main(test)
