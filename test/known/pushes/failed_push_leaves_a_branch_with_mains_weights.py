"""A push to the new branch step-200 fails, because a rank has died, and says that nothing was committed. The branch exists all
the same, and a pull of step-200 exits 0 with main's weights.

--control lets the push succeed."""

import filecmp
import json

from rig import CONTROL, LEAST, Cluster, Missed, main
from rig.trainers import model


def test(c):
    repo = "admin/chat"
    c.granary("push", repo, model(c, "step-100"))
    ranks = [] if CONTROL else ["--part=0/2", "--step=a1", "--timeout=2s"]
    pushed = c.granary("push", repo, model(c, "step-200"), "--revision=step-200", "--delete=*", *ranks, check=CONTROL)
    if not CONTROL and "nothing was committed" not in pushed.out:
        raise Missed(pushed.out)
    r = c.granary("pull", repo, "--revision=step-200", "--json", check=CONTROL)
    if r.returncode:
        return True, "the pull failed: " + r.out
    got = json.loads(r.stdout)["path"] + "/model.safetensors"
    step = next(step for step in ("step-100", "step-200") if filecmp.cmp(got, c.path(step, "model.safetensors"), shallow=False))
    return step == "step-200", f"the push exited {pushed.returncode}, and a pull of the branch step-200 gave the weights of {step}"


main(test, Cluster(*LEAST))
