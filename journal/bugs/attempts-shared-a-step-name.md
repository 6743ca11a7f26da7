# Two attempts shared a step's name

A model showed this, as an independent tester. A dead attempt's rank 0 completed the next attempt's commit, and an unchanged rank printed the name's old commit.
[The earlier entry](a-used-step-name.md) found no fix in the hub, since one attempt can send the same requests. This time the client was changed. **That fixes the bug only under `torchrun`, and not in every case there.**

| What a rank could send | Verdict |
|---|---|
| When its process began, or its files were written | Ranks of one attempt start minutes apart, and one may be run again hours later |
| Whether its parent has died | A push that a script starts in the background looks the same |
| A random name in a file beside its folder | Ranks need not share a disk, and two attempts use the same folder |
| Slurm's job id | Ranks that ssh starts lack it, and one run can span jobs. Ranks that disagreed would never commit |
| The launcher's name for the run, added to `--step` | A rank that is run again by hand could not join, and a repeated step would be committed twice |
| **That name in a field of its own** | Built |

These were judged by reasoning, and only the last was built.

The name has `torchrun`'s run id and port, without which ranks could not have met. On one machine it also has the count of restarts. On several it cannot:
torch's agent counts only the restarts for its own workers' failures, so the ranks of one attempt can differ.

A part of another attempt is never a repeat by itself, and never joins the step's parts. It ends the unfinished step, and begins its own. A part that names no attempt behaves as before.
This also lets a restarted job push its step again with other bytes, where it was refused for a day. The tests are in `internal/catalog/repos/parts/attempts_test.go`.

With a real `torchrun --max-restarts=1`, whose first rank 0 kept pushing, the last release committed one shard of each attempt. This one refuses the survivor, and commits the second attempt.

## What is left

Without `torchrun`, or across restarts on several machines that keep the run id and port, a rank sees nothing that differs between attempts. `test/known/known/attempts_share_a_step_name.py` starts
its ranks so, and is still expected to fail. There only the job knows its attempt, and the manual's recipe puts that in `--step`.

A dead attempt's slow rank that is the first of its attempt to arrive fails the live attempt's step. Nothing is committed then.

A later tester found that a resubmitted job, which counts its restarts from zero, was refused for a day as the attempt that had been displaced. That refusal now lasts five minutes, and only while parts wait.
See `TestAResubmittedJobMayHaveTheNameOfADisplacedAttempt`.
