"""`retain --last 3` must keep each of a job's three checkpoints as it stood, with its log.

The job commits its weights, its log, and then `trainer_state.json`, which completes the checkpoint. Its next commit has the log
and `metrics.json`. With --control that commit has only the log.
"""

import rig

LOG = "runs/events.out.tfevents.0"
JOB = """
import os
def commit(*paths):
    data = lambda path: os.urandom(8).hex().encode() if path.endswith(".json") else b"\\0" + os.urandom(50_000)
    return api.create_commit("admin/run", [CommitOperationAdd(p, data(p)) for p in paths], commit_message="Upload").oid
api.create_repo("admin/run")
for _ in range(3):
    commit("model.safetensors")
    commit({log!r})
    print(commit("trainer_state.json"))
    commit(*{after!r})
"""


def scenario(c):
    c.setup()
    checkpoints = c.python(JOB.format(log=LOG, after=[LOG] if rig.CONTROL else [LOG, "metrics.json"])).stdout.split()
    c.run("retain", "admin/run", "--last", "3")
    c.run("gc")
    answers = [c.get("admin/run", LOG, commit)[0] for commit in checkpoints]
    download = c.hf("download", "admin/run", "--revision", checkpoints[-1], check=False)
    if 410 not in answers and (answers != [200] * 3 or download.returncode):
        raise rig.RigError(f"the logs answer {answers}: {download.out[-500:]}")
    return 410 not in answers, f"the logs of the last three checkpoints answer {answers}, and `hf download` of the last exits {download.returncode}"


rig.main(scenario, hosts=1)
