"""A job's commit is held on the way, and the job is killed. Its user then uploads a newer file as a pull request, and merges
that. The held commit arrives, and undoes the merge. --control uploads the newer file straight to main."""

import os
import subprocess
import threading

from rig import CONTROL, ROOT, Cluster, RigError, main
from rig_extras import proxy

OLD = "from huggingface_hub import upload_file; upload_file(repo_id='admin/m', path_in_repo='state.txt', path_or_fileobj=b'older')"
NEW = """
    made = api.upload_file(repo_id='admin/m', path_in_repo='state.txt', path_or_fileobj=b'newer', create_pr=sys.argv[1] == 'pr')
    if made.pr_num:
        api.merge_pull_request('admin/m', made.pr_num)
"""


def test():
    held, deliver, delivered = threading.Event(), threading.Event(), threading.Event()

    def before(method, path):
        if "/commit/" in path:
            held.set()
            deliver.wait()

    def after(method, path):
        if "/commit/" in path:
            delivered.set()
        return True

    with Cluster() as c:
        c.python("api.create_repo('m')", check=True)
        job = subprocess.Popen([os.path.join(ROOT, ".venv/current/bin/python"), "-c", OLD], env=c.env(endpoint=proxy(c.endpoint, before, after)))
        c.others.append(job)
        if not held.wait(60):
            raise RigError("no commit was held")
        job.kill()
        c.python(NEW, "main" if CONTROL else "pr", check=True)
        deliver.set()
        if not delivered.wait(30):
            raise RigError("the held commit got no answer")
        now = c.http("/admin/m/raw/main/state.txt")[1].decode()
        return now == "newer", f"after the dead job's commit arrived, main has the {now} file"


if __name__ == "__main__":
    main(test)
