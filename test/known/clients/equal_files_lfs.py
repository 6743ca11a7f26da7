"""A commit of two equal large files from file objects fails or hangs, also in CommitScheduler.

best.pt is a copy of last.pt. The client lists that object twice in its LFS batch, the hub tells it to upload both, and two
threads then read one file object. 1.32 and 0.36 use LFS for file objects even with Xet on. With --control the files differ.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, main

PUSH = """
import io
how, repo, folder = sys.argv[1:]
api.create_repo(repo, exist_ok=True)
try:
    if how == "scheduler":
        scheduler = CommitScheduler(repo_id=repo, folder_path=folder, every=60)
        scheduler.trigger().result()
    else:
        operations = [CommitOperationAdd(name, io.BytesIO(open(f"{folder}/{name}", "rb").read())) for name in os.listdir(folder)]
        api.create_commit(repo, operations, commit_message="checkpoint")
    print("pushed", flush=True)
except Exception as e:
    print("failed:", repr(e.__cause__ or e)[:100], flush=True)
os._exit(0)
"""


def test():
    with Cluster() as c:

        def case(number, how, release, xet):
            folder, repo, last = os.path.join(c.tmp, f"run{number}"), f"admin/m{number}", os.urandom(3 << 20)
            files = {"last.pt": last, "best.pt": os.urandom(3 << 20) if CONTROL else last}
            os.mkdir(folder)
            for name, content in files.items():
                open(os.path.join(folder, name), "wb").write(content)
            try:
                said = c.python(PUSH, how, repo, folder, release=release, xet=xet, timeout=40, check=True).stdout.strip()
            except subprocess.TimeoutExpired:
                said = "no end after 40 s"
            landed = all(c.http(f"/{repo}/resolve/main/{name}")[1] == content for name, content in files.items())
            print(how, release, "Xet on:" if xet else "Xet off:", said)
            return landed

        cases = [("scheduler", "0.36", True), ("commit", "1.32", True), ("commit", "current", False)]
        with ThreadPoolExecutor(4) as pool:
            landed = list(pool.map(lambda numbered: case(numbered[0], *numbered[1]), enumerate(cases)))
        if not all(landed):
            return False, f"{landed.count(False)} of {len(cases)} pushes of two large files did not land"
        return True, "every push landed"


main(test)
