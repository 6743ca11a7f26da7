"""A pull by commit id fails if history is squashed while it is fetching files of up to 4 KiB.

With --control the same bytes are in files of 8 KiB, and the pull outlasts the squash."""

import glob
import os

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, may_miss, until
from rig.proxies import Link
from rig.script import stats


def test(c):
    api = c.api()
    repo, link = api.create_repo("admin/m").repo_id, Link(c.endpoint, 100 << 10)
    count, size = (200, 4000) if CONTROL else (400, 2000)
    files = {f"prompts/{i}.json": os.urandom(size).hex().encode() for i in range(count)}
    commit = c.commit(repo, {**files, "model.h5": os.urandom(1 << 20)}).oid
    pull = c.spawn([c.binary, "pull", repo, "--revision", commit, "--no-peers"], home="server", endpoint=link.url)
    drafts = c.path("server/hub/*/.granary/incoming/*")
    until("some files to arrive", lambda: sum(s.st_blocks > 0 for s in stats(glob.glob(drafts))) >= 20)
    api.super_squash_history(repo)
    until("the squash to give the commit up", lambda: c.get(repo, "prompts/0.json", commit)[0] == 404)
    if pull.poll() == 0:
        raise Missed("the pull ended before the squash")
    link.rate = None
    code, said = finish(pull)
    return code == 0, f"the pull exited {code}: {said[-260:] if code else 'it has finished'}"


main(may_miss(test), Cluster(*LEAST))
