"""HfFileSystem silently returns the new version of a file, cut off at the old version's length.

One process, with all its cookies, lists a folder. A colleague then makes a file there longer. The process opens the file
afresh and reads it line by line, as pandas, csv and jsonl readers do. It must get one whole version, or an error.

Before that read, the process does one harmless thing (--control leaves it out, and the hub then answers 412):
  cat:      reads the file whole with fs.cat(). The file was replaced once.
  modified: asks fs.modified() when the file last changed. The file was replaced twice.
  tree:     calls list_repo_tree(). The file was replaced twice.
"""

from rig import CONTROL, Cluster, main

READER = """
import subprocess
case, control, repo = sys.argv[1], sys.argv[2] == "True", "admin/rows-" + sys.argv[3]
versions = []

def colleague_writes(rows):
    versions.append(b"".join(b'{"version": %d, "row": %06d}\\n' % (len(versions), i) for i in range(rows)))
    code = "import sys; from huggingface_hub import upload_file; upload_file(path_or_fileobj=sys.stdin.buffer.read(), path_in_repo='rows.jsonl', repo_id=sys.argv[1], repo_type='dataset')"
    subprocess.run([sys.executable, "-c", code, repo], input=versions[-1], check=True, capture_output=True)

api.create_repo(repo, repo_type="dataset")
colleague_writes(100)
fs, path = HfFileSystem(), f"datasets/{repo}/rows.jsonl"
fs.ls(f"datasets/{repo}")
colleague_writes(200)
if case != "cat":
    colleague_writes(300)
try:
    if not control:
        {"cat": lambda: fs.cat(path), "modified": lambda: fs.modified(path), "tree": lambda: list(api.list_repo_tree(repo, repo_type="dataset"))}[case]()
    with fs.open(path, "rb") as f:
        got = b"".join(f)
except Exception as e:
    print("refused")
else:
    print("whole" if got in versions else f"WRONG: {len(got.splitlines())} of the {len(versions[-1].splitlines())} rows of the new version")
"""


def test():
    with Cluster() as c:
        wrong = []
        for release in ("current", "1.32", "0.36"):
            for case in ("cat", "modified", "tree"):
                out = c.python(READER, case, str(CONTROL), case + release, release=release, check=True).stdout.strip()
                print(release, case, out)
                if out not in ("refused", "whole"):
                    wrong.append(f"{release}/{case}")
        if wrong:
            return False, f"{len(wrong)} of 9 reads gave a cut-off file that was never committed, with no error: " + ", ".join(wrong)
        return True, "every read gave one whole version or was refused"


main(test)
