"""`granary space` must not change when a stranger stores the same file in a private repository."""

import os
import re

from rig import CONTROL, Fault, run


def test(c):
    alice, bob = c.user("alice"), c.user("bob")
    data = os.urandom(2 << 20)

    def push(token, repo, content):
        c.api(token).create_repo(repo, private=True)
        c.api(token).upload_file(path_or_fileobj=content, path_in_repo="w.bin", repo_id=repo)

    def frees():
        c.granary("gc")  # stands for the daily pass
        return re.findall(r'"freed_bytes": *(\d+)', c.granary("space", "bob", "--json", token=bob).stdout)

    push(bob, "bob/watch", data)
    before = frees()
    if not before or "0" in before:
        raise RuntimeError(f"no figure: {before}")
    push(alice, "alice/secret", os.urandom(len(data)) if CONTROL else data)
    after = frees()
    if after != before:
        raise Fault(f"bob's freed_bytes went from {before[-1]} to {after[-1]} when alice stored the same file in her private repository")
    return "bob's figures did not change"


run(test)
