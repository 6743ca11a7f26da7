"""Half an `hf upload` must not be released, also once `hf cp` has copied it to another repository.

With --control the upload is run again before the copy."""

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
    c.api().create_repo("admin/run")
    c.api().create_repo("admin/m")
    c.commit("admin/run", shards(b"old"))
    folder = c.folder("out", shards(b"new"))
    upload_half(c, "admin/run", folder)
    if CONTROL:
        c.hf("upload", "admin/run", folder, ".")
    if c.hf("cp", "hf://admin/run/", "hf://admin/m/", check=CONTROL).returncode or c.granary("release", "admin/m", "prod", "main", check=CONTROL).returncode:
        return True, "the copy or its release was refused"
    versions = [c.get("admin/m", name, "prod")[1][:3] for name in shards(b"new")]
    if set(versions) - {b"old", b"new"}:
        raise RigError("the release could not be read")
    return b"old" not in versions, f"the release has {versions.count(b'old')} old shards of 300"


main(test, Cluster(*SMALL))
