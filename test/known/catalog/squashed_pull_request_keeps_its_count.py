"""An upload that would pass the quota gets 413, and one that fits does not.

A writer squashes a large file out of an outsider's pull request. With --control the pull request never has that file.
"""

import os

import rig


def test(c):
    from huggingface_hub.errors import HfHubHTTPError

    owner, outsider, repo = c.api(c.admin), c.api(c.user("guest")), "admin/model"

    def fits(api, path, size, **where):
        try:
            api.upload_file(path_or_fileobj=b"\0" + os.urandom(size), path_in_repo=path, repo_id=repo, **where)
        except HfHubHTTPError as e:
            if e.response.status_code != 413:
                raise
            return False
        return True

    owner.create_repo(repo)
    c.granary("quota", "admin", "1MB")
    assert fits(outsider, "proposed.bin", 10_000 if rig.CONTROL else 900_000, create_pr=True)
    assert fits(outsider, "proposed.bin", 10_000, revision="refs/pr/1")
    owner.super_squash_history(repo, branch="refs/pr/1")
    faults = []
    if not fits(outsider, "more.bin", 100_000, revision="refs/pr/1"):
        faults.append("the outsider's next 100 kB got a 413")
    if fits(owner, "a.bin", 800_000) and fits(owner, "b.bin", 800_000):
        faults.append("the owner pushed 1.6 MB")
    if faults:
        raise rig.Fault("with a quota of 1 MB and 10 kB in use, " + ", and ".join(faults))
    return "the quota counted what is there"


rig.run(test)
