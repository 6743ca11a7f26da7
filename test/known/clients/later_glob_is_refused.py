"""HfFileSystem must be able to read a file that has not changed since it first listed it.

A process reads the README, pushes new shards, finds them with its first glob, and opens one. With --control it pushes before it reads the README."""

from rig import CONTROL, Cluster, main

PROGRAM = """
def put(text):
    api.create_commit("admin/m", [CommitOperationAdd(p, text) for p in ("README.md", "train/0.txt", "test/0.txt")], commit_message=str(text))
api.create_repo("m")
put(b"old")
fs = HfFileSystem()
if sys.argv[1] == "before":
    put(b"newer")
fs.cat("admin/m/README.md")
if sys.argv[1] == "after":
    put(b"newer")
try:
    print(fs.open(fs.glob("admin/m/**/*.txt")[0]).read(3))
except OSError as e:
    print(str(e)[-200:])
"""


def test(c):
    got = c.python(PROGRAM, "before" if CONTROL else "after").stdout.strip()
    return got == "b'new'", "the read gave " + got


main(test, Cluster())
