"""The first commit of a `push_to_hub` of `datasets` must not be released while others are to follow.

That library announces each shard by itself, and the hub keeps a user's last 512 announcements. With 570 shards, those of the first
commit are gone before it arrives. The script makes the library's calls, with shards of a few bytes. With --control it has 120."""

from rig import CONTROL, LEAST, Cluster, main, may_miss

SHARDS = 120 if CONTROL else 570
PUSH = f"""
    api.create_repo("admin/d", repo_type="dataset")
    shards = [CommitOperationAdd(f"data/train-{{i:05}}.txt", b"row %d" % i) for i in range({SHARDS})]
    for shard in shards:
        api.preupload_lfs_files("admin/d", [shard], repo_type="dataset")
    api.create_commit("admin/d", shards[:50], repo_type="dataset", commit_message="Upload dataset (part 00000-of-{-(-SHARDS // 50):05})")"""


@may_miss
def test(c):
    c.python(PUSH)
    r = c.granary("release", "admin/d", "prod", "main", "--repo-type=dataset", check=False)
    return r.returncode != 0, f"with 50 of {SHARDS} shards, release said: {r.out}"


main(test, Cluster(*LEAST, "--hosts=0"))
