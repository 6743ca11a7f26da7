"""A dataset whose every shard has been committed must be released, copied and imported, although no card follows.

The job makes the calls of Spark's writer for the Hub, which numbers its commits as the datasets library does, and writes no card.
With --control the commits have no numbers."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import release

JOB = """
    repo = api.create_repo("rows", repo_type="dataset").repo_id
    shards = [CommitOperationAdd(f"data/train-{i:05d}-of-00004.parquet", os.urandom(2000)) for i in range(4)]
    for shard in shards:
        api.preupload_lfs_files(repo, [shard], repo_type="dataset")
    for i in range(2):
        number = f" (part {i:05d}-of-00002)" if sys.argv[1] == "True" else ""
        api.create_commit(repo, shards[2 * i : 2 * i + 2], commit_message="Upload using PySpark" + number, repo_type="dataset")"""


def test(c):
    c.python(JOB, str(not CONTROL))
    c.api().create_repo("copy", repo_type="dataset")
    runs = {
        "copy": c.python("api.copy_files('hf://datasets/admin/rows/data', 'hf://datasets/admin/copy/data')", check=False),
        "import": c.granary("import", "datasets/admin/rows", "--from", c.endpoint, "--to=admin/new", check=False, GRANARY_SOURCE_TOKEN=c.token),
        "release": release(c, "datasets/admin/rows", "prod", "main"),
    }
    refused = {name: r.out for name, r in runs.items() if r.returncode}
    if other := [out for out in refused.values() if "upload" not in out]:
        raise RigError("a command failed for another reason: " + other[0][-500:])
    return not refused, f"{len(refused)} of 3 were refused. " + " ".join(f"{name}: {out[-250:]}" for name, out in refused.items())


main(test, Cluster(*LEAST))
