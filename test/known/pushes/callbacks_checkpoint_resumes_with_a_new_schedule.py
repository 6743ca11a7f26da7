"""The manual's callback pushes trainer_state.json, but not optimizer.pt or scheduler.pt. A Trainer that resumes from the pulled commit
goes on at the right step without an error, but with an empty optimizer and the schedule back at its start.

It is right if the learning rates are those of the unbroken run, or if the Trainer does not take the commit for one that resumes.
--control takes the callback's --exclude flags out."""

import json
import re

from rig import CONTROL, LEAST, Cluster, main
from rig.ml import callback, last_line, ml

PROGRAM = """
def rates(folder, callbacks=None, resume=None):
    rows = [{"input_ids": list(range(i, i + 16)), "labels": list(range(i, i + 16))} for i in range(200)]
    args = TrainingArguments(folder, max_steps=10, save_steps=7, logging_steps=1, learning_rate=1e-3, use_cpu=True, report_to=[])
    trainer = Trainer(tiny(1), args, train_dataset=rows, callbacks=callbacks)
    trainer.train(resume_from_checkpoint=resume)
    return [round(entry["learning_rate"], 6) for entry in trainer.state.log_history if "learning_rate" in entry][7:]

unbroken = rates("first", [Push("admin/run")])
step_7 = api.list_repo_commits("admin/run")[-2].commit_id
path = subprocess.check_output(["granary", "pull", "admin/run", "--revision", step_7], text=True).strip()
resumed = rates("second", resume=path) if os.path.exists(path + "/trainer_state.json") else None
print()
print(json.dumps([unbroken, resumed]))
"""


def test(c):
    code = re.sub(r'"--exclude=[^"]*", *', "", callback()) if CONTROL else callback()
    unbroken, resumed = json.loads(last_line(ml(c, code + PROGRAM, timeout=200)))
    return resumed in (None, unbroken), f"steps 8 to 10 had the learning rates {unbroken}, and after resuming from step 7 {resumed}"


main(test, Cluster(*LEAST))
