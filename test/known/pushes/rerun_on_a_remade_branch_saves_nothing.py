"""A step is pushed to a branch and tagged, the branch is deleted, and the push is run again. It makes the branch anew with the weights
of main, commits nothing, and exits 0. --control gives the second push another --step."""

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    c.granary("push", "admin/m", c.folder("base", {"weights.txt": b"of main"}))
    push = "push", "admin/m", c.folder("tuned", {"weights.txt": b"tuned"}), "--revision=exp", "--part=0/1"
    c.granary(*push, "--step=100")
    c.api().create_tag("admin/m", tag="v1", revision="exp")
    c.api().delete_branch("admin/m", branch="exp")
    again = c.granary(*push, "--step=100-b" if CONTROL else "--step=100", check=False)
    has = c.get("admin/m", "weights.txt", "exp")[1]
    return again.returncode != 0 or has == b"tuned", f"the push exited {again.returncode}, and its branch has the weights {has}: {again.out[-200:]}"


main(test, Cluster(*LEAST))
