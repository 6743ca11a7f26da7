"""A step that is run again must not take its branch back, also if the branch was once deleted and restored, and has been squashed since.

With --control the branch is only squashed."""

import json

from rig import CONTROL, SMALL, Cluster, Missed, main, wait


def push(c, step, **how):
    folder = c.folder(f"step-{step}", {"w.bin": b"%d" % step * 99999})
    return c.granary("push", "admin/m", folder, "--revision=run", f"--step={step}", "--part=0/1", **how)


def test(c):
    api = c.api()
    api.create_repo("admin/m")
    first = push(c, 1).stdout.split()[0]
    push(c, 2)
    if not CONTROL:
        api.delete_branch("admin/m", branch="run")
        c.granary("undo", json.loads(c.granary("undo", "list", "--json").stdout)[-1]["id"])
    push(c, 3)
    api.super_squash_history("admin/m", branch="run")
    if not wait(lambda: c.get("admin/m", "w.bin", first)[0] == 404, 20):
        raise Missed("the first step's commit has not gone yet")
    code = push(c, 1, check=False).returncode
    step = c.get("admin/m", "w.bin", "run")[1][:1].decode()
    return step == "3", f"the rerun of step 1 exited {code}, and the branch has the weights of step {step}"


main(test, Cluster(*SMALL))
