"""upload_large_folder has uploaded a file that the repository has on another branch, and is killed before it commits. For a writer the
file is then purged, and for an outsider's pull request that branch is deleted. Each rerun is refused, since the job remembers its upload.
--control deletes the folder's .cache/huggingface/upload/ before the rerun."""

import os
import shutil
import signal

from rig import CONTROL, Cluster, RigError, main
from rig.proxies import client_proxy

JOB = """
    open(sys.argv[4], "w").write(str(os.getpid()))
    api.upload_large_folder(sys.argv[1], sys.argv[2], revision=sys.argv[3], repo_type="model", num_workers=1, print_report=False)"""


def run(c, repo, folder, revision, token, kill=False):
    """Runs the job. With kill, it is killed before its first commit reaches the hub. It retries a refused commit for ever, so it
    is otherwise killed before its fourth."""
    pid_file, commits = c.path("pid"), []

    def before(_, path):
        if "/commit/" in path:
            commits.append(path)
            if kill or len(commits) > 3:
                os.kill(int(open(pid_file).read()), signal.SIGKILL)
                raise ConnectionError

    r = c.python(JOB, repo, folder, revision, pid_file, release="1.32", token=token, check=False, endpoint=client_proxy(c.endpoint, before))
    if r.returncode and not commits or kill and r.returncode != -signal.SIGKILL:
        raise RigError("the upload did not reach its commit: " + r.stderr[-600:])


def trial(c, name, outsider):
    repo, folder = "admin/" + name, c.path(name)
    os.mkdir(folder)
    open(os.path.join(folder, "w.bin"), "wb").write(weights := os.urandom(200_000))
    setup = """
        api.create_repo(sys.argv[1], private=False)
        api.create_branch(sys.argv[1], branch="try")
        api.upload_folder(repo_id=sys.argv[1], folder_path=sys.argv[2], revision="try")"""
    c.python(setup, repo, folder)
    revision = "refs/pr/1" if outsider else "main"
    if outsider:
        c.python(f"api.create_pull_request('{repo}', 'Add weights')", token=outsider)
    run(c, repo, folder, revision, outsider, kill=True)
    if outsider:
        c.python(f"api.delete_branch('{repo}', branch='try')")
        c.granary("gc")
    else:
        c.python(f"api.permanently_delete_lfs_files('{repo}', api.list_lfs_files('{repo}'))")
    if CONTROL:
        shutil.rmtree(os.path.join(folder, ".cache/huggingface/upload"))
    for _ in range(2):
        run(c, repo, folder, revision, outsider)
    return c.http(f"/{repo}/resolve/{revision.replace('/', '%2F')}/w.bin") == (200, weights)


def test(c):
    guest = c.user("guest")
    stuck = [name for name, outsider in (("purged", None), ("proposed", guest)) if not trial(c, name, outsider)]
    return not stuck, f"after two reruns, {len(stuck)} of 2 uploads are still refused: {stuck}"


main(test, Cluster())
