"""A clone must be clean, or be refused. Git sets core.ignoreCase by itself on macOS and Windows, and then gives a regular file such as
TABLE.BIN to git-lfs under the rule for *.bin. The hub adds no exception for it, so it shows as modified.

--control leaves that setting out."""

import os
import subprocess

from rig import CONTROL, LEAST, Cluster, RigError, main


def test(c):
    c.api().create_repo("admin/m")
    c.commit("admin/m", {"TABLE.BIN": b"1 2 3\n"})
    env = {"PATH": os.environ["PATH"], "HOME": c.tmp, "GIT_CONFIG_NOSYSTEM": "1", "GIT_TERMINAL_PROMPT": "0"}

    def git(*args, check=True):
        return subprocess.run(["git", *args], cwd=c.tmp, env=env, capture_output=True, text=True, check=check)

    git("lfs", "install", "--skip-repo")
    url = c.endpoint.replace("//", f"//admin:{c.token}@") + "/admin/m"
    clone = git("clone", "-c", f"core.ignoreCase={not CONTROL}", url, "m", check=False)
    if clone.returncode and "TABLE.BIN" in clone.stderr:
        return True, "the clone was refused with the file's name"
    if clone.returncode:
        raise RigError(clone.stderr)
    git("-C", "m", "read-tree", "HEAD")  # or git would trust the file by its time
    changed = git("-C", "m", "status", "--porcelain").stdout.strip()
    return not changed, f"the clone exited 0, and `git status` gives {changed!r}"


main(test, Cluster(*LEAST, "--hosts=0"))
