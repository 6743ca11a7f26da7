"""4,200 tags with the longest allowed message leave a repository's refs unlistable, and so unclonable, for good.

The hub accepts every tag, and the limit is 50,000. --control gives the tags short messages.
--duplicate makes 6,300 tags and duplicates the repository too. That takes the control node to about 4 GiB.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, RigError, cluster, main

DUPLICATE = "--duplicate" in sys.argv
TAGS, MESSAGE = 6300 if DUPLICATE else 4200, "loss 0.123 " * (1 if CONTROL else 5900)


def run():
    with cluster("--controls=1") as hub:
        hub.create("admin/m")
        with ThreadPoolExecutor(8) as pool:
            made = list(pool.map(lambda i: hub.call("POST", "/api/models/admin/m/tag/main", {"tag": f"v{i}", "message": MESSAGE})[0], range(TAGS)))
        if set(made) - {200, 400, 413}:
            raise RigError(f"tags got {set(made)}")
        answers = {
            "list_repo_refs": hub.call("GET", "/api/models/admin/m/refs"),
            "git clone's first request": hub.call("GET", "/admin/m.git/info/refs?service=git-upload-pack"),
        }
        if DUPLICATE:
            answers["duplicate"] = hub.call("POST", "/api/models/admin/m/duplicate", {"repository": "admin/copy"})
        failed = [f"{what} got {a[0]} {a[1][:60]}" for what, a in answers.items() if a[0] != 200]
        return not failed, f"with {made.count(200)} tags accepted, " + ("; ".join(failed) or "everything worked")


main(run)
