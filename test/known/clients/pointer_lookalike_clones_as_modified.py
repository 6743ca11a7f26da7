"""A clone must be clean, or be refused. A large file whose content git-lfs takes for a pointer shows as modified, unless it has the usual
form of one, which the hub refuses. This one names an extension. --control leaves that line out."""

import os
import subprocess

from rig import CONTROL, SMALL, Cluster, RigError, main

EXTENSION = "" if CONTROL else f"ext-0-zip sha256:{'b' * 64}\n"
CONTENT = f"version https://git-lfs.github.com/spec/v1\n{EXTENSION}oid sha256:{'a' * 64}\nsize 12345\n"


def test(c):
    c.python(
        "api.create_repo('m'); api.upload_file(path_or_fileobj=sys.argv[1].encode(), path_in_repo='w.bin', repo_id='admin/m')",
        CONTENT,
    )
    env = {"PATH": os.environ["PATH"], "HOME": c.tmp, "GIT_CONFIG_NOSYSTEM": "1", "GIT_TERMINAL_PROMPT": "0"}

    def git(*args, check=True):
        return subprocess.run(["git", *args], cwd=c.tmp, env=env, capture_output=True, text=True, check=check)

    git("lfs", "install", "--skip-repo")
    clone = git("clone", c.endpoint.replace("//", f"//admin:{c.token}@") + "/admin/m", "m", check=False)
    if "is itself a pointer" in clone.stderr:
        return True, "the clone was refused with the reason"
    if clone.returncode:
        raise RigError(clone.stderr)
    git("-C", "m", "read-tree", "HEAD")  # or git would trust the file by its time
    changed = git("-C", "m", "status", "--porcelain").stdout.strip()
    return not changed, f"the clone exited 0, and `git status` gives {changed!r}"


main(test, Cluster(*SMALL))
