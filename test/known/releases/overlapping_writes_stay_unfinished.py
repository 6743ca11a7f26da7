"""A dataset must be released once two numbered writes have ended, although they overlapped and had one user, message and number of parts.

With --control the second has a message of its own."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release

JOBS = """
    repo = api.create_repo("rows", repo_type="dataset").repo_id
    for i in range(2):
        for split, message in zip(("train", "test"), sys.argv[1:]):
            shard = CommitOperationAdd(f"data/{split}-{i:05d}-of-00002.parquet", os.urandom(2000))
            api.create_commit(repo, [shard], commit_message=f"{message} (part {i:05d}-of-00002)", repo_type="dataset")"""


def test(c):
    c.python(JOBS, "Upload using PySpark", "Upload the tests" if CONTROL else "Upload using PySpark")
    r = release(c, "datasets/admin/rows", "prod", "main")
    if r.returncode and "only a part of the upload" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    return r.returncode == 0, r.out


main(test, Cluster(*LEAST))
