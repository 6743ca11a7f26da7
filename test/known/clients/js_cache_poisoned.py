"""The JavaScript client files a new version's bytes under the old version's hash, and later downloads of the old commit,
also by `hf download --revision ID`, give those wrong bytes and exit 0.

downloadFileToCacheDir asks paths-info for the hash, and then fetches the file by branch. A trainer keeps replacing the file.
No proxy, no fault. Afterwards every commit is downloaded by its id into the same cache. With --control the trainer finishes first.
"""

import json
import os
import subprocess
import threading
import time

from rig import CONTROL, ROOT, Cluster, RigError, main

FOLLOWER = """
const hub = require("@huggingface/hub"), fs = require("fs");
console.debug = () => {};
(async () => {
  for (const end = Date.now() + 60000; Date.now() < end;) {
    const last = fs.existsSync(process.argv[2]);
    await hub.downloadFileToCacheDir({repo: "admin/m", path: "config.json", cacheDir: process.argv[1],
      hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN}).catch(() => {});
    if (last) break;
  }
})();
"""
BY_ID = """
for commit, text in json.load(open(sys.argv[1])).items():
    got = open(hf_hub_download("admin/m", "config.json", revision=commit, cache_dir=sys.argv[2])).read()
    if got != text:
        print(f"commit {commit[:7]} has {text}, but its download gave {got}")
"""


def test():
    with Cluster() as c:
        c.python("api.create_repo('admin/m')", check=True)
        commits, cache, done = {}, os.path.join(c.tmp, "cache"), os.path.join(c.tmp, "done")

        def train():
            for step in range(100):
                text = json.dumps({"step": step})
                lines = [{"key": "header", "value": {"summary": "step"}}, {"key": "file", "value": {"path": "config.json", "content": text}}]
                commits[json.loads(c.http("/api/models/admin/m/commit/main", "POST", "\n".join(map(json.dumps, lines)).encode())[1])["commitOid"]] = (
                    text
                )
                time.sleep(0.02 * (step % 3))
            open(done, "w").close()

        trainer = threading.Thread(target=train)
        trainer.start()
        if CONTROL:
            trainer.join()
        subprocess.run(["node", "-e", FOLLOWER, cache, done], cwd=os.path.join(ROOT, ".venv", "js"), env=c.env(), check=True, timeout=100)
        trainer.join()
        if len(commits) != 100 or not os.path.isdir(cache):
            raise RigError("the trainer or the follower did not run")
        json.dump(commits, open(os.path.join(c.tmp, "commits"), "w"))
        wrong = c.python(BY_ID, os.path.join(c.tmp, "commits"), cache, check=True).stdout.splitlines()
        if wrong:
            return False, f"{len(wrong)} of 100 downloads by commit id gave another commit's bytes: {wrong[0]}"
        return True, "all 100 downloads by commit id were right"


main(test)
