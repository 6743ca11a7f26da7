"""A purge that is refused must change nothing.

A release job tags a commit while a script purges one of its files. With --control the tag is there before the purge begins."""

import os
import threading
import time

from rig import CONTROL, run, sha


def test(c):
    repo, took, outcomes = c.api.create_repo("run").repo_id, 0.02, []
    for n in range(60):
        path, data, answers = f"step-{n}.bin", os.urandom(9000), {}
        commit = c.put(repo, {path: data}).oid

        def tag():
            time.sleep(0 if CONTROL else took * (n % 10) / 12)
            answers["tag"] = c.http("POST", f"/api/models/{repo}/tag/{commit}", {"tag": f"v{n}"})[0]

        tagging = threading.Thread(target=tag)
        files = [f for f in c.api.list_lfs_files(repo) if f.file_oid == sha(data)]
        tagging.start()
        if CONTROL:
            tagging.join()
        start = time.time()
        try:
            c.api.permanently_delete_lfs_files(repo, files)
            answers["purge"], took = 200, time.time() - start
        except Exception as e:
            answers["purge"] = e.response.status_code
        tagging.join()
        outcomes.append(answers["purge"])
        status = c.get(repo, "main", path)[0]
        if answers["purge"] == 409 and status != 200:
            print(c.granary("undo", "list", repo).stdout)
            return [
                (
                    f"in round {n + 1} the purge was refused with 409, yet main answers {status} for the file, "
                    f"and its newest commit is {c.api.list_repo_commits(repo)[0].title!r}"
                )
            ], ""
    return [], f"{outcomes.count(409)} of {len(outcomes)} purges were refused, and none of those changed main"


run(test)
