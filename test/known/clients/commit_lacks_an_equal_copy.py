"""A commit that succeeds lacks a copied file, if the target was equal when the client looked.

A job copies a base and an adapter to best/, which has that base already. A colleague replaces the base there just before the commit.
best/ must then have the job's two files, or the commit must fail. With --control the colleague comes before the job looks."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.proxies import client_proxy


def test(c):
    repo, base, adapter, done = c.api().create_repo("admin/m").repo_id, os.urandom(300_000), os.urandom(300_000), []
    c.commit(repo, {"step-2/base.bin": base, "step-2/adapter.bin": adapter, "best/base.bin": base, "best/adapter.bin": os.urandom(300_000)})

    def colleague(_, path):
        if "/commit/" in path and not done:
            done.append(c.commit(repo, {"best/base.bin": os.urandom(300_000)}, token=bob))

    c.granary("org", "add", "lab")
    c.granary("org", "add-member", "lab", "admin", "--role", "admin", check=False)
    c.api().move_repo(repo, repo := "lab/m")
    bob = c.user("bob", "lab")
    if CONTROL:
        colleague("", "/commit/")
    r = c.python(
        """
        copies = [CommitOperationCopy("step-2/" + name, "best/" + name) for name in ("base.bin", "adapter.bin")]
        print(api.create_commit("lab/m", copies, commit_message="Step 2 is the best").oid)""",
        endpoint=client_proxy(c.endpoint, colleague),
        check=CONTROL,
    )
    if r.returncode:
        return bool(done), "the commit failed: " + r.out[-200:]
    right = {name: c.get(repo, "best/" + name, r.stdout.strip())[1] == data for name, data in (("base.bin", base), ("adapter.bin", adapter))}
    return all(right.values()), f"the commit succeeded, and has the job's files: {right}"


main(test, Cluster(*LEAST))
