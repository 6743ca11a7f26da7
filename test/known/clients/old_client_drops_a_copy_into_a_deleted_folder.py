"""Client 1.32 leaves out a copy whose target is equal, although the same commit deletes the target's folder.

The commit must have both copies, or fail. With --control the client is the current one."""

from rig import CONTROL, LEAST, Cluster, main

REPLACE = """
    copies = [CommitOperationCopy("step-2/" + name, "best/" + name) for name in ("base.txt", "adapter.txt")]
    api.create_commit("admin/m", [CommitOperationDelete("best/"), *copies], commit_message="Step 2 is the best")"""


def test(c):
    c.api().create_repo("admin/m")
    c.commit("admin/m", {"step-2/base.txt": b"base", "step-2/adapter.txt": b"new", "best/base.txt": b"base", "best/adapter.txt": b"old"})
    if c.python(REPLACE, release="current" if CONTROL else "1.32", check=CONTROL).returncode:
        return True, "the commit failed"
    status = c.get("admin/m", "best/base.txt")[0]
    return status == 200, f"the commit succeeded, and best/base.txt answers {status}"


main(test, Cluster(*LEAST))
