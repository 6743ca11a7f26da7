"""Half of a dataset's split must not be released, although its user has since written another split.

The jobs make the calls of Spark's writer for the Hub, whose commits all have one message. The first dies between its two commits.
With --control the second has a message of its own."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release

JOB = """
    split, message, commits = sys.argv[1:]
    repo = api.create_repo("rows", repo_type="dataset", exist_ok=True).repo_id
    shards = [CommitOperationAdd(f"data/{split}-{i:05d}-of-00004.parquet", os.urandom(2000)) for i in range(4)]
    for shard in shards:
        api.preupload_lfs_files(repo, [shard], repo_type="dataset")
    for i in range(int(commits)):
        api.create_commit(repo, shards[2 * i : 2 * i + 2], commit_message=f"{message} (part {i:05d}-of-00002)", repo_type="dataset")"""


def test(c):
    c.python(JOB, "train", "Upload using PySpark", "1")
    c.python(JOB, "test", "Upload the tests" if CONTROL else "Upload using PySpark", "2")
    r = release(c, "datasets/admin/rows", "prod", "main")
    if r.returncode and "upload" not in r.out:
        raise RigError("the release failed for another reason: " + r.out)
    there = [name for name in c.api().list_repo_files("admin/rows", repo_type="dataset") if "train" in name]
    return r.returncode != 0, f"with {len(there)} of the 4 shards of train, the release said: {r.out}"


main(test, Cluster(*LEAST))
