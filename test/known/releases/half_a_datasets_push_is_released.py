"""The first commit of a `push_to_hub` of `datasets` must not be released while a second is to bring shards that it has announced.

That library commits 50 shards at a time. With --control it has 40."""

from rig import CONTROL, SMALL, Cluster, main
from rig.ml import ml

SHARDS = 40 if CONTROL else 52
PUSH = f"""
    from datasets import Dataset
    Dataset.from_dict({{"n": list(range({SHARDS}))}}).push_to_hub("admin/d", num_shards={SHARDS})"""


def test(c):
    ml(c, PUSH, prelude="")
    first = c.api().list_repo_commits("admin/d", repo_type="dataset")[-2].commit_id
    if c.granary("release", "admin/d", "prod", first, "--repo-type=dataset", check=CONTROL).returncode:
        return True, "the release was refused"
    shards = sum(path.endswith(".parquet") for path in c.api().list_repo_files("admin/d", repo_type="dataset", revision="prod"))
    return shards == SHARDS, f"the release has {shards} of {SHARDS} shards"


main(test, Cluster(*SMALL))
