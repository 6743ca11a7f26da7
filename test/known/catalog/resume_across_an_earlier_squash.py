"""A download that is resumed by a pull request's ref gets one version of a file, or 412.

The fourth release replaces the file in the pull request and squashes that. The cluster is then upgraded, and `curl -C -` resumes.
With --control the pull request is not squashed.
"""

import os
import subprocess

import rig

RELEASE = "e2f398feaf148676cd70de0f7877639819eb917d"
SIZE = 2 << 20


def released():
    binary = os.path.abspath("bin/test/granary-" + RELEASE)
    script = 'd=$(mktemp -d); git archive "$1" | tar -xC "$d"; (cd "$d"; go build -trimpath -o "$2" ./cmd/granary); rm -r "$d"'
    if not os.path.exists(binary):
        subprocess.run(["sh", "-ec", script, "sh", RELEASE, binary], check=True)
    return binary


def test(c):
    api, repo, ref = c.api(c.admin), "admin/model", "refs/pr/1"
    old, new, path = os.urandom(SIZE), os.urandom(SIZE), c.dir + "/download"

    def curl(*flags):
        url = f"{c.endpoint}/{repo}/resolve/refs%2Fpr%2F1/model.bin"
        return subprocess.run(["curl", "-fsL", "-H", "Authorization: Bearer " + c.admin, "-o", path, *flags, url], check=False).returncode

    api.create_repo(repo)
    api.upload_file(path_or_fileobj=old, path_in_repo="model.bin", repo_id=repo, create_pr=True)
    if curl():
        raise RuntimeError("the first download failed")
    os.truncate(path, SIZE // 2)
    api.upload_file(path_or_fileobj=new, path_in_repo="model.bin", repo_id=repo, revision=ref)
    if not rig.CONTROL:
        api.super_squash_history(repo, branch=ref)
    c.restart(THIS_RELEASE)
    if curl("-C", "-"):
        return "the resume was refused"
    with open(path, "rb") as f:
        if f.read() not in (old, new):
            raise rig.Fault("curl -C - exited 0 with half of each version")
    return "the download is of one version"


THIS_RELEASE, rig.GRANARY = rig.GRANARY, released()
rig.run(test)
