"""A shallow clone has main and dev. While `git fetch --unshallow origin main` runs, somebody squashes dev. The fetch must fail or leave a
sound clone. The proxy only delays git's last request. --control squashes before the fetch."""

import subprocess

from rig import CONTROL, Cluster, RigError, main
from rig_extras import proxy


def test():
    with Cluster() as c:
        c.python(
            """
api.create_repo("admin/m")
put = lambda b, i: api.upload_file(repo_id="admin/m", path_in_repo="f.txt", path_or_fileobj=f"{b}{i}".encode(), revision=b)
for i in range(4): put("main", i)
api.create_branch("admin/m", branch="dev")
for i in range(4): put("dev", i)
""",
            check=True,
        )
        armed, at = [], c.tmp + "/clone"
        squash = lambda: c.python("api.super_squash_history('admin/m', branch='dev')", check=True)

        def seen(path, body):
            if armed and body.endswith(b"done\n"):
                armed.clear()
                squash()

        git = lambda where, *a: subprocess.run(["git", *a], cwd=where, env=c.env(HOME=c.tmp), capture_output=True, text=True, timeout=60, check=False)
        r = git(c.tmp, "clone", "--depth=2", "--no-single-branch", proxy(c.endpoint, seen=seen).replace("//", f"//u:{c.token}@") + "/admin/m", at)
        if r.returncode:
            raise RigError(r.stderr)
        squash() if CONTROL else armed.append(1)
        r = git(at, "fetch", "--unshallow", "origin", "main")
        if armed:
            raise RigError("the last request was not seen: " + r.stderr)
        fsck = git(at, "fsck", "--no-dangling")
        later = {" ".join(a): git(at, *a) for a in (["log", "--all"], ["gc"], ["fetch"])}
        return fsck.returncode == 0, f"the fetch exited {r.returncode}; fsck: {fsck.stdout.strip() or 'sound'}; then " + str(
            {k: (v.returncode, v.stderr[-110:] if v.returncode else "") for k, v in later.items()}
        )


main(test)
