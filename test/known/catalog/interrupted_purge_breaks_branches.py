"""A purge with rewrite_history=True deletes its files from the branches that have them.

Its gateway is killed once the first branch has its commit, and the purge is run again. With --control nothing is killed.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import rig

BRANCHES = [f"run-{i}" for i in range(4)]
COPIES = 20000


def test(c):
    from huggingface_hub import CommitOperationAdd, HfApi

    api, repo = c.api(c.admin), "admin/model"
    api.create_repo(repo)
    for branch in BRANCHES:
        api.create_branch(repo, branch=branch)
        data = b"\0" + os.urandom(6000)
        api.create_commit(repo, [CommitOperationAdd(f"old/{i}.bin", data) for i in range(COPIES)], commit_message="data", revision=branch)
    files = list(api.list_lfs_files(repo))
    doomed, other = [n for n in c.info["nodes"] if n["role"] == "gateway"]
    c.endpoint = other["url"]
    first = lambda branch: c.http("HEAD", f"/{repo}/resolve/{branch}/old/0.bin", c.admin, follow=False).status

    with ThreadPoolExecutor(1) as pool:
        purge = pool.submit(api.permanently_delete_lfs_files, repo, files)
        while not purge.done() and first(BRANCHES[0]) != 404:
            time.sleep(0.001)
        if not rig.CONTROL:
            os.kill(doomed["pid"], signal.SIGKILL)
        print("the first run:", repr(purge.exception())[:100])
    time.sleep(15)  # the leader takes the remaining steps
    HfApi(endpoint=other["url"], token=c.admin).permanently_delete_lfs_files(repo, files)
    left = {branch: status for branch in BRANCHES if (status := first(branch)) != 404}
    if left:
        raise rig.Fault(f"the purge was run again and succeeded, and these branches still list its files, which answer: {left}")
    return "no branch lists a purged file"


rig.run(test)
