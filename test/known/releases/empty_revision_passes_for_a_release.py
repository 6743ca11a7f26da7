"""A script runs `granary release REPO prod "$COMMIT" --wait`, and the variable is empty. That exits 0 with
"1 of 1 finished", and has released nothing.

--control gives the commit."""

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow, snapshot
from rig.trainers import model


def test(c):
    repo = "admin/chat"
    c.granary("push", repo, model(c, "step-1"))
    c.granary("release", repo, "prod", "main")
    follow(c, repo)
    commit = c.granary("push", repo, model(c, "step-2")).stdout.strip()
    r = c.granary("release", repo, "prod", commit if CONTROL else "", "--wait", check=CONTROL)
    switched = snapshot(c, repo).endswith(commit)
    return r.returncode != 0 or switched, f"it exited {r.returncode} with {r.out!r}, and the server has the {'new' if switched else 'old'} commit"


main(test, Cluster(*LEAST))
