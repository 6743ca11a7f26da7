"""After a repository is renamed, `status` names a follower that has the newest release as one that has not begun.

The entry stays for a day. --control does not rename.
"""

import json
import time

from rig import CONTROL, Hub, main, need


def check():
    hub, repo = Hub(), "admin/model"
    hub.commit(repo, {"config.json": b"1"})
    follower = hub.start("pull", repo, "--follow", "--json", "--no-peers", "--name", "gpu-1")
    follower.stdout.readline()
    time.sleep(3)
    if not CONTROL:
        hub.api.move_repo(repo, repo := "admin/renamed")
    new = hub.commit(repo, {"config.json": b"2"})
    need(json.loads(follower.stdout.readline())["commit"] == new, "the follower is on another commit")
    time.sleep(45)
    releases = json.loads(hub.must("status", "--json").stdout)["releases"]
    wrong = [f"{r['repo']} at {r['commit'][:7]}: {s['name']} is {s['state']}" for r in releases for s in r["stragglers"]]
    need(any(r["commit"] == new and r["finished"] == 1 for r in releases), "status lacks the finished pull")
    if wrong:
        return False, f"the only follower has had {new[:7]} for 45 s, and status says {wrong}"
    return True, "status names no straggler"


main(check)
