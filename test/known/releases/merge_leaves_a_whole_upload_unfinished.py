"""An upload that has died must count as whole once it has been run again.

The rerun has --create-pr, and its pull request is merged. With --control the rerun commits to main."""

from rig import CONTROL, SMALL, Cluster, RigError, finish, hf, main
from rig.proxies import client_proxy


def shards(version):
    return {f"{i:03}.bin": b"%s %d" % (version, i) for i in range(300)}


def upload_half(c, repo, folder):
    """Runs `hf upload`, and kills it as it sends its second commit."""
    commits = []

    def before(_, path):
        if "/commit/" in path:
            commits.append(path)
            if len(commits) > 1:
                job.kill()
                raise ConnectionError

    job = c.spawn(hf("upload", repo, folder, "."), endpoint=client_proxy(c.endpoint, before))
    said = finish(job)[1]
    if len(commits) < 2 or "only a part" not in c.granary("release", repo, "prod", "main", check=False).out:
        raise RigError("the upload did not stop in the middle: " + said[-300:])


def test(c):
    c.api().create_repo("admin/m")
    folder = c.folder("out", shards(b"new"))
    upload_half(c, "admin/m", folder)
    c.hf("upload", "admin/m", folder, ".", *(() if CONTROL else ("--create-pr",)))
    if not CONTROL:
        c.api().merge_pull_request("admin/m", 1)
    if not set(c.api().list_repo_files("admin/m")) >= set(shards(b"new")):
        raise RigError("main lacks some shards")
    r = c.granary("release", "admin/m", "prod", "main", check=False)
    if r.returncode and "only a part" not in r.out:
        raise RigError(r.out)
    return r.returncode == 0, "main has all 300 shards, and its release said: " + r.out


main(test, Cluster(*SMALL))
