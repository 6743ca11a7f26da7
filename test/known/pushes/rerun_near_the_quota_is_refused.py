"""A push or rank that has been committed, and is run again, gets 413 unless the quota has room for a second copy.

The quota is 3 MB, and 2.5 MB are used, so it is not full. The rerun would add nothing.
--control has a quota of 30 MB."""

from rig import CONTROL, LEAST, Cluster, main
from rig.trainers import committed, ranks, shards


def test(c):
    token, repo = c.user("lab"), "lab/run"
    c.granary("quota", "lab", "30MB" if CONTROL else "3MB")
    folders = shards(c, "step-100", 1200 << 10)
    commit = committed(ranks(c, repo, "step-100", folders, token=token))
    ((code, printed, out),) = ranks(c, repo, "step-100", folders, only=[0], token=token)
    alone = c.granary("push", repo, folders[0], token=token, check=False)
    if printed == alone.stdout.strip() == commit:
        return True, "the rank and a push of files that the branch has both print the commit"
    return False, f"the rank exits {code}, and a push of files that the branch has exits {alone.returncode}: {out[-300:]}"


main(test, Cluster(*LEAST))
