"""A job's commit is overtaken by its user, so the hub asks for it again. That second request is held on the way, and the job is
killed. It arrives after a newer upload, and undoes that. --control kills the job while its first request is held."""

import os
import queue
import subprocess

from rig import CONTROL, ROOT, Cluster, main
from rig_extras import proxy

UPLOAD = "import sys, huggingface_hub as h; h.upload_file(repo_id='admin/m', path_in_repo='state.txt', path_or_fileobj=sys.argv[1].encode())"


def test():
    held, deliver, delivered = queue.Queue(), queue.Queue(), queue.Queue()

    def before(method, path):
        if "/commit/" in path:
            held.put(path)
            deliver.get()

    def after(method, path):
        if "/commit/" in path:
            delivered.put(path)
        return True

    with Cluster() as c:
        c.python("api.create_repo('m')", check=True)
        python = os.path.join(ROOT, ".venv/current/bin/python")
        job = subprocess.Popen([python, "-c", UPLOAD, "older"], env=c.env(endpoint=proxy(c.endpoint, before, after)))
        c.others.append(job)
        for content in ["newer"] if CONTROL else ["meanwhile", "newer"]:
            held.get(timeout=60)
            if content == "newer":
                job.kill()
            c.python(UPLOAD, content, check=True)
            deliver.put(None)
            delivered.get(timeout=30)
        now = c.http("/admin/m/raw/main/state.txt")[1].decode()
        return now == "newer", f"after the dead job's commit arrived, main has the {now} file"


if __name__ == "__main__":
    main(test)
