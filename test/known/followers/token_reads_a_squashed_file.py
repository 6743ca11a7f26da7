"""A reader has pulled a file, which its owner then deletes and squashes away. The pull's own requests must no longer give its bytes.

With --control the owner purges it."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until
from rig.proxies import client_proxy


def test(c):
    c.granary("org", "add", "lab")
    api, reader, secret, asked = c.api(), c.user("ann", "lab", "read"), os.urandom(1 << 20), []
    repo = api.create_repo("lab/m", private=True).repo_id
    commit = c.commit(repo, {"secret.h5": secret}).oid
    c.granary("pull", repo, "--no-peers", token=reader, endpoint=client_proxy(c.endpoint, before=lambda _, path: asked.append(path)))

    def reads():
        return any(secret[:1000] in c.http(path, token=reader)[1] for path in asked if "/frames/" in path)

    if not reads():
        raise RigError(f"none of the pull's requests gives the file: {asked}")
    c.commit(repo, {}, delete=["secret.h5"])
    if CONTROL:
        api.permanently_delete_lfs_files(repo, api.list_lfs_files(repo))
    api.super_squash_history(repo)
    c.granary("gc")
    until("the commit to go", lambda: c.get(repo, "secret.h5", commit, token=reader)[0] in (404, 410))
    got = reads()
    return not got, f"a download of the file is refused, and the pull's requests {'still give its bytes' if got else 'are too'}"


main(may_miss(test), Cluster(*LEAST))
