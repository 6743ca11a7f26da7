"""A program has a pulled file open, and writes to it after a pull has replaced it. What it wrote must be somewhere in the folder.

Another user owns the file, and the pull lacks CAP_LEASE, as all do but root's outside a container. With --control the pull's user owns it.
It needs root."""

import os
import pathlib

from rig import CONTROL, LEAST, Cluster, main, may_miss


def test(c):
    repo, folder, row = c.api().create_repo("admin/m").repo_id, pathlib.Path(c.path("model")), b"my own result,0.93\n"
    pull = ["setpriv", "--bounding-set=-lease", c.binary, "pull", repo, "--local-dir", str(folder), "--no-peers"]
    c.commit(repo, {"results.csv": b"name,score\n"})
    c.run(pull)
    if not CONTROL:
        os.chown(folder / "results.csv", 65534, 65534)
    c.commit(repo, {"results.csv": b"name,score\ntheirs,0.5\n"})
    with open(folder / "results.csv", "ab") as f:
        r = c.run(pull, check=False)
        f.write(row)
    kept = any(row in path.read_bytes() for path in folder.rglob("*") if path.is_file())
    return kept, f"the pull exited {r.returncode}, and the row is {'in the folder' if kept else 'nowhere'}"


main(may_miss(test), Cluster(*LEAST))
