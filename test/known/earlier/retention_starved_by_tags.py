"""If a job tags checkpoints faster than the rule's walk takes, a pass walks ten times, and purges nothing."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig_catalog import BIN, Hub, blob, verdict

with Hub() as h:
    R, COMMITS, FILES, VERSIONS = "admin/run", 100, 1000, 7
    h.create(R)
    h.upload(R, FILES * VERSIONS)
    for i in range(COMMITS):
        h.commit(R, large={f"rank-{j:05}.bin": blob(i % VERSIONS * FILES + j) for j in range(FILES)})
    began = time.time()
    due = json.loads(h.g("retain", R, "--last", "3", "--dry-run", "--json"))["dry_run"]["files"]
    walk = time.time() - began
    h.g("retain", R, "--last", "3")
    with ThreadPoolExecutor(1) as pool:
        began, gc, tags = (
            time.time(),
            pool.submit(
                subprocess.run, [BIN, "gc", "--json"], env={"HF_ENDPOINT": h.url, "HF_TOKEN": h.token}, capture_output=True, text=True, timeout=300
            ),
            0,
        )
        while not gc.done():  # the tags are all on the head, so they hold none of the files that are due
            h.http(f"/api/models/{R}/tag/main", {"tag": f"step-{(tags := tags + 1)}"})
            time.sleep(min(walk / 4, 2))
    expired, took = json.loads(gc.result().stdout)["expired_files"], time.time() - began
verdict(
    expired == due,
    f"one walk takes {walk:.1f} s; beside {tags} new tags `granary gc` took {took:.1f} s, exited {gc.result().returncode}, and purged {expired} of the {due} files that were due",
)
