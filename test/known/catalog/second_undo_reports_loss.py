"""An undo can be run again, and must not report a loss that did not happen.

Retention has purged 6,000 files. The undo is started a second time while the first still runs. With --control it is run again
only once the first has ended.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import rig


def test(c):
    from huggingface_hub import CommitOperationAdd

    api, repo = c.api(c.admin), "admin/data"
    api.create_repo(repo)
    for _ in range(3):
        api.create_commit(repo, [CommitOperationAdd(f"{i % 40}/{i}.bin", os.urandom(300)) for i in range(3000)], commit_message="data")
    for _ in range(1 if rig.CONTROL else 5):
        c.granary("retain", repo, "--last", "1")
        c.granary("gc")
        c.granary("retain", repo, "--remove")
        for purge in c.undoable(repo):
            with ThreadPoolExecutor(1 if rig.CONTROL else 2) as pool:
                said = list(pool.map(lambda _: c.granary("undo", purge["id"], check=False).stderr, range(2)))
        back = sum(1 for _ in api.list_lfs_files(repo))
        assert back == 9000, back
        for text in said:
            if "only some" in text:
                raise rig.Fault(f"all 6,000 files are back, but one run said: {text}")
    return "all files are back, and no run said otherwise"


rig.run(test)
