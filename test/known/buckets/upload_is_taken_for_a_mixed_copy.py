"""A job must be able to sync its local folder to a bucket after it has uploaded that folder to a repository and read a file back.

It lists the repository at its start, as to see whether it can resume. It copies nothing. With --control it does not list."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.weights import tensors

JOB = """
    folder, lists = sys.argv[1], sys.argv[2] == "True"
    repo = api.create_repo("model").repo_id
    api.create_bucket("admin/backup")
    if lists:
        api.list_repo_files(repo)
    api.upload_folder(repo_id=repo, folder_path=folder)
    hf_hub_download(repo, "config.json")
    api.sync_bucket(folder, "hf://buckets/admin/backup")"""


def test(c):
    folder = c.folder("step", {"config.json": b'{"layers": 2}', "model.safetensors": tensors()})
    job = c.python(JOB, folder, str(not CONTROL), check=False)
    if job.returncode and "while it was being copied" not in job.out:
        raise RigError("the job failed for another reason: " + job.out[-500:])
    saved = len(list(c.api().list_bucket_tree("admin/backup")))
    return saved == 2, f"the job exited {job.returncode}, and the bucket has {saved} of 2 files. {job.out[-160:] if job.returncode else ''}"


main(test, Cluster(*LEAST))
