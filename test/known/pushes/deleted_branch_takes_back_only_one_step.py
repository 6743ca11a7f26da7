"""docs/push.md: if the branch has been deleted, a step that is run again makes it anew. When a run's steps are pushed again in order, the
first does so, and each later one is refused because it "would take the branch back". The branch stays at the oldest step.

--control gives the steps new names."""

from rig import CONTROL, LEAST, Cluster, main, may_miss


def test(c):
    def push(step, name, check=True):
        folder = c.folder(f"step-{step}", {"weights.txt": b"step %d" % step})
        return c.granary("push", "admin/m", folder, "--revision=run", "--part=0/1", f"--step={name}{step}", check=check)

    push(100, "")
    push(200, "")
    c.api().delete_branch("admin/m", branch="run")
    name = "again-" if CONTROL else ""
    push(100, name)
    said = push(200, name, check=False).out
    has = c.get("admin/m", "weights.txt", "run")[1]
    return has == b"step 200", f"the branch has {has}, and the last push said: {said}"


main(may_miss(test), Cluster(*LEAST))
