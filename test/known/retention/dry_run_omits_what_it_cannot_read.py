"""While the hosts fail and the caches are cold, `retain --dry-run` says that nothing would go. The next pass then purges files.

--control leaves the hosts healthy."""

import os

from rig import CONTROL, SMALL, Cluster, main


def test(c):
    repo = "admin/run"
    commits = [c.granary("push", repo, c.folder("job", {"model.pt": os.urandom(300_000)})).stdout.strip() for _ in range(4)]
    c.placed()
    c.sim("drop-caches")
    if not CONTROL:
        c.sim("set", "host", "--error", "1")
    dry = c.granary("retain", repo, "--last", "1", "--dry-run", check=False)
    c.sim("reset", "host")
    c.granary("retain", repo, "--last", "1")
    c.granary("gc")
    listed = sum(line.endswith(" model.pt") for line in dry.stdout.splitlines())
    purged = sum(c.get(repo, "model.pt", commit)[0] == 410 for commit in commits)
    return dry.returncode != 0 or purged <= listed, f"the dry run exited {dry.returncode} and listed {listed} files, and {purged} were purged"


main(test, Cluster(*SMALL))
