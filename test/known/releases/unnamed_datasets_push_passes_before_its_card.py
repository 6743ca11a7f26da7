"""A push of `datasets` must not be released between its last part and its card, with which it deletes the old shards.

The job makes the calls of a release of that library that does not name itself, with a message of its user's. With --control it names itself."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release

JOB = """
    api = HfApi(library_name=sys.argv[1] or None, library_version="5.2.0")
    repo = api.create_repo("rows", repo_type="dataset").repo_id
    api.upload_file(path_or_fileobj=b"old rows", path_in_repo="data/train-00000-of-00001.parquet", repo_id=repo, repo_type="dataset")
    shards = [CommitOperationAdd(f"data/train-{i:05d}-of-00002.parquet", os.urandom(2000)) for i in range(2)]
    for shard in shards:
        api.preupload_lfs_files(repo, [shard], repo_type="dataset")
    for i, shard in enumerate(shards):
        api.create_commit(repo, [shard], commit_message=f"New rows (part {i:05d}-of-00002)", repo_type="dataset")"""


def test(c):
    c.python(JOB, "datasets" if CONTROL else "")
    r = release(c, "datasets/admin/rows", "prod", "main")
    if r.returncode and "only a part of the upload" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode != 0, f"with the old shard beside the new ones, the release said: {r.out}"


main(test, Cluster(*LEAST))
