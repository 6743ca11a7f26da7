"""A trainer uploads 300 shards in the background, and makes 100 changes to a bucket while their bytes are on the way. Those batches'
cookies push out the upload's, so its first commit passes for a whole checkpoint. It must not be possible to release that commit.
With --control the trainer makes 5 changes."""

import os
import threading

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, may_miss, python, until
from rig.proxies import client_proxy

NAMES = [f"__{rank}_0.distcp" for rank in range(300)]
JOB = """
    upload = api.upload_folder(repo_id="admin/m", folder_path=sys.argv[1], run_as_future=True)
    while not os.path.exists(sys.argv[2]):
        time.sleep(0.1)
    for i in range(int(sys.argv[3])):
        api.batch_bucket_files("admin/logs", delete=[f"{i}.txt"])
    print("logged", flush=True)
    upload.result()"""


@may_miss
def test(c):
    api, asked, logged = c.api(), [], threading.Event()
    api.create_bucket("admin/logs")
    old, new = ({name: os.urandom(5000) for name in [".metadata", *NAMES]} for _ in range(2))
    c.hf("upload", "admin/m", c.folder("old", old), ".")

    def before(_, path):
        if "/shards" in path:
            logged.wait(100)

    def after(_, path):
        if "/preupload/" in path:
            asked.append(path)
        return True

    job = c.spawn(python(JOB, c.folder("new", new), c.path("go"), "5" if CONTROL else "100"), endpoint=client_proxy(c.endpoint, before, after))
    until("both preuploads", lambda: len(asked) >= 2)
    c.folder("", {"go": b""})
    until("the batches", lambda: "logged" in open(job.log).read())
    logged.set()
    code, said = finish(job)
    first = api.list_repo_commits("admin/m")[1].commit_id
    stale = sum(c.get("admin/m", name, first)[1] == old[name] for name in NAMES)
    if code != 0 or not 0 < stale < len(NAMES):
        raise Missed("the upload did not take two commits: " + said[-300:])
    released = c.granary("release", "admin/m", "prod", first, check=False).returncode == 0
    return not released, f"the first commit has {stale} old shards of 300. It was released: {released}"


main(test, Cluster(*LEAST, "--hosts=0"))
