"""After five minutes of full staging, upload_folder commits its first shard alone, and the hub takes that commit for a whole checkpoint.

Hosts stall, and a trainer's upload of optimizer state, which runs in the background, fills staging. The hub then holds back the write
token for its weights, which have three shards. The client ends a batch that is five minutes old, so they become two commits. The first
has one new shard and two old ones. It must not be possible to release it.

So as to end in time, the trainer's clock runs 20 times as fast. With --real it does not, and the stall lasts 310 s.
With --control the hosts return before the client's five minutes are over."""

import os
import sys
import time

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, may_miss, python, until, weights

SPEED = 1 if "--real" in sys.argv else 20
SHARDS = [f"model-0000{i}-of-00003.safetensors" for i in (1, 2, 3)]
TRAINER = f"""
    if {SPEED} > 1:
        clock = time.monotonic
        time.monotonic = lambda: {SPEED} * clock()
    api.create_branch("admin/m", branch="state")
    state = api.upload_file(repo_id="admin/m", revision="state", path_or_fileobj="state/optimizer.h5", path_in_repo="optimizer.h5", run_as_future=True)
    while not os.path.exists("go"):
        time.sleep(0.1)
    api.upload_folder(repo_id="admin/m", folder_path="new")
    state.result()"""


def test(c):
    api = c.api()
    old, new = ({name: weights.safetensors(weights.first(4 << 20, 10 * step + i), prefix=name) for i, name in enumerate(SHARDS)} for step in (1, 2))
    c.hf("upload", "admin/m", c.folder("old", old), ".")
    before = api.model_info("admin/m").sha
    c.spawn([c.binary, "pull", "admin/m", "--follow", "--exec", f"echo $GRANARY_COMMIT >> {c.path('loaded')}"])
    until("the follower", lambda: os.path.exists(c.path("loaded")))

    c.sim("set", "host", "--bandwidth=1kB")
    c.folder("state", {"optimizer.h5": os.urandom(320 << 20)})
    c.folder("new", new)
    step = c.spawn(["env", "-C", c.tmp, *python(TRAINER)])
    until("full staging", lambda: not has_room(c), 90, 1)
    open(c.path("go"), "w").close()
    time.sleep(5 if CONTROL else 10 + 300 / SPEED)
    c.sim("reset", "host")
    code, said = finish(step, 120)
    if code != 0:
        raise Missed(f"the upload exited {code}: {said[-300:]}")

    commits = [k.commit_id for k in api.list_repo_commits("admin/m")]
    commits = commits[: commits.index(before)]
    for commit in commits:
        ages = ["new" if c.get("admin/m", name, commit)[1] == new[name] else "old" for name in SHARDS]
        if "old" in ages and c.granary("release", "admin/m", "prod", commit, check=False).returncode == 0:
            return False, f"a commit whose shards are {ages} was released; the follower of main loaded it: {commit in open(c.path('loaded')).read()}"
    return True, f"the step took {len(commits)} commits, and no part of it could be released"


def has_room(c):
    """Reports whether a request for a write token is answered at once."""
    return c.http("/api/models/admin/m/xet-write-token/main", timeout=4)[0] == 200


main(may_miss(test), Cluster(*LEAST, "--staging-size=200MiB"))
