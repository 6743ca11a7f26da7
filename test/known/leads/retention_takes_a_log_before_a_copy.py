"""`retain --last 3` must keep each of a job's three checkpoints as it stood, with its log.

The job commits its weights with its log. Its next commit copies the weights to `best/`, and has the log again, which has grown.
With --control that commit has only the copy.
"""

import rig

LOG = "runs/events.out.tfevents.0"
JOB = """
import os
def commit(files):
    return api.create_commit("admin/run", [CommitOperationAdd(*f) for f in files.items()], commit_message="Upload").oid
api.create_repo("admin/run")
log = b"\\0"
for _ in range(3):
    weights = b"\\0" + os.urandom(50_000)
    log += os.urandom(100)
    print(commit({{"model.safetensors": weights, {log!r}: log}}))
    log += os.urandom({growth})
    commit({{"best/model.safetensors": weights, {log!r}: log}})
"""


def scenario(c):
    c.setup()
    checkpoints = c.python(JOB.format(log=LOG, growth=0 if rig.CONTROL else 100)).stdout.split()
    c.run("retain", "admin/run", "--last", "3")
    c.run("gc")
    answers = [c.get("admin/run", LOG, commit)[0] for commit in checkpoints]
    download = c.hf("download", "admin/run", "--revision", checkpoints[-1], check=False)
    if 410 not in answers and (answers != [200] * 3 or download.returncode):
        raise rig.RigError(f"the logs answer {answers}: {download.out[-500:]}")
    return 410 not in answers, f"the logs of the last three checkpoints answer {answers}, and `hf download` of the last exits {download.returncode}"


rig.main(scenario, hosts=1)
