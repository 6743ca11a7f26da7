"""A follower must not switch to the middle of an `hf upload`, also if it follows a mirror whose upstream is a Granary.

The upload to the upstream dies after its first commit, which that hub knows to be unfinished. With --control it ends."""

import os

from rig import BIN, CONTROL, SMALL, Cluster, RigError, finish, hf, main, until, wait
from rig.proxies import client_proxy

NAMES = [f"{i:03}.txt" for i in range(300)]


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(upstream):
    commits = []

    def before(_, path):
        if "/commit/" in path:
            commits.append(path)
            if len(commits) > 1 and not CONTROL:
                job.kill()
                raise ConnectionError

    def new_files():
        return sum(open(c.path("served", name)).read() == "new" for name in NAMES)

    public(upstream, "lab/m")
    upstream.commit("lab/m", dict.fromkeys(NAMES, b"old"))
    job = upstream.spawn(hf("upload", "lab/m", upstream.folder("out", dict.fromkeys(NAMES, b"new")), "."), endpoint=client_proxy(upstream.endpoint, before))
    said = finish(job)[1]
    if ("only a part" in upstream.granary("release", "lab/m", "prod", "main", check=CONTROL).out) == CONTROL:
        raise RigError("the upload did not stop in the middle: " + said[-300:])
    with Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", upstream.endpoint) as c:
        c.spawn([BIN, "pull", "lab/m", "--follow", "--local-dir", c.path("served"), "--exec", "touch " + c.path("loaded")])
        if CONTROL:
            until("the follower", lambda: os.path.exists(c.path("loaded")))
        elif not wait(lambda: os.path.exists(c.path("loaded")), 40):
            return True, "the follower loaded nothing"
        new = new_files()
    return new in (0, len(NAMES)), f"the follower loaded {new} new files and {len(NAMES) - new} old ones"


main(test, Cluster(*SMALL, "--anonymous-read"))
