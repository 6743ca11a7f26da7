"""A user whose follower has died is removed from a private repository's organization. The hub refuses their later reports, yet takes one
that says `prepares` and `stopped` as a sign of life. So they can keep the follower from being gone, and fail every `release --wait`.

With --control the report does not say `stopped`. With --long the script waits until the follower should be gone, and makes a release."""

import os
import sys
import time

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until, wait
from rig.followers import Follower, looks, release

GONE_AFTER = 600


def test(c):
    c.granary("org", "add", "lab")
    token, repo = c.user("bob", org="lab"), c.api().create_repo("lab/m", private=True).repo_id
    first, second = (c.commit(repo, {"model.h5": os.urandom(1 << 20)}).oid for _ in range(2))
    release(c, repo, "prod", first, check=True)

    def report(**more):
        body = {"server": "1", "name": "bobs", "revision": "prod", "follows": True, "commit": "a" * 40, "state": "failed", "try": time.time_ns()}
        return c.http(f"/api/pull/model/{repo}/progress", body | more, token=token)[0]

    def silence():
        return looks(c, repo, "prod")["live"]["stragglers"][0]["silent_seconds"]

    def report_again():
        if (status := report(prepares=True, stopped=not CONTROL, state="pulling", millis=1)) not in (401, 403, 404):
            raise RigError(f"a former member's report got a {status}")

    if (status := report()) != 204:
        raise RigError(f"a member's report got a {status}")
    c.granary("org", "remove-member", "lab", "bob")
    until("some silence", lambda: silence() > 3)
    if "--long" in sys.argv:
        Follower(c, repo, "--revision=prod", "--no-peers")
        wait(report_again, GONE_AFTER + 10, 30)
        r = release(c, repo, "prod", second, "--wait", "--timeout=10s")
        return r.returncode == 0, f"over 10 minutes after bob was removed, --wait exited {r.returncode}: {r.out[-300:]}"
    report_again()
    is_at_work = wait(lambda: looks(c, repo, "prod")["live"]["states"].get("pulling"), 3)
    return not is_at_work, "a refused report has " + ("put" if is_at_work else "not put") + " the former member's follower back to work"


main(may_miss(test), Cluster(*LEAST))
