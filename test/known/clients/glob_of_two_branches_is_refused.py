"""A new HfFileSystem must be able to read a file that it has just found with a glob, also if it has looked at another branch.

It reads the README of main and of dev, globs main, and opens a shard that was replaced before it began. With --control it leaves dev alone."""

from rig import CONTROL, Cluster, main

PUT = """
api.create_repo("m")
for text in b"old", b"newer":
    api.create_commit("admin/m", [CommitOperationAdd(p, text) for p in ("README.md", "train/0.txt", "test/0.txt")], commit_message="Shards")
api.create_branch("admin/m", branch="dev")
"""
READ = """
fs = HfFileSystem()
for branch in sys.argv[1:]:
    fs.cat(f"admin/m@{branch}/README.md")
print(fs.open(fs.glob("admin/m@main/**/*.txt")[0]).read(3))
"""


def test():
    with Cluster() as c:
        c.python(PUT, check=True)
        r = c.python(READ, "main", *([] if CONTROL else ["dev"]))
        return r.stdout.strip() == "b'new'", "the read gave " + (r.stdout + r.stderr[-250:])


main(test)
