"""A pull keeps the same bytes of a path once under altered/.

A job applies the same edit to a pulled file three times, and a pull restores the file after each. With --control the file is not edited
after a pull: the same bytes come from another branch by `hf download`, which the pull also sets aside."""

import glob
import os

from rig import CONTROL, SMALL, Cluster, main

SETUP = """
api.create_repo("m")
api.upload_file(path_or_fileobj=b"released", path_in_repo="config.json", repo_id="admin/m")
api.create_branch("admin/m", branch="other")
api.upload_file(path_or_fileobj=b"my own edit", path_in_repo="config.json", repo_id="admin/m", revision="other")
"""


def test(c):
    folder = c.path("model")
    c.python(SETUP)
    c.granary("pull", "admin/m", "--no-peers", "--local-dir", folder)
    for _ in range(3):
        if CONTROL:
            c.hf("download", "admin/m", "config.json", "--revision", "other", "--local-dir", folder)
        else:
            with open(os.path.join(folder, "config.json"), "wb") as f:
                f.write(b"my own edit")
        c.granary("pull", "admin/m", "--no-peers", "--local-dir", folder)
    kept = [open(p, "rb").read() for p in glob.glob(folder + "/.cache/huggingface/granary/altered/*/config.json")]
    return kept == [b"my own edit"], f"altered/ has {kept}"


main(test, Cluster(*SMALL))
