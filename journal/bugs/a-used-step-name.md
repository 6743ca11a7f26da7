# A rank under a used step name printed the old commit

## What happened

A job pushed twice with one `--step`, and one rank's shard was frozen. The hub took that rank for a repeat, since its bytes were those of the committed step.
It stayed 2 s for news of the others, and then exited 0 with the old id. If they started later, they waited for it in vain.

## Options

Equal bytes cannot tell a repeat from the first rank of a new attempt, so no length of wait is right.

| Rule | Verdict |
|---|---|
| A name stands for its first commit, and other bytes are refused | The frozen rank still prints the old id |
| A used name is refused outright | Right and quick, but a job that is repeated whole would fail |
| Files with the same inode and time are a repeat | Wrong for a frozen shard that is not saved again |
| A commit is told only to the pushes that were in it | Built in `78a2d7b6` and `3edb5c4d`, and taken out again |
| **Equal bytes under a committed name are a repeat,** as before | Kept |

In the one that was built, a push noted its senders' ids in `HF_HOME` until it had succeeded, and any other push waited for all the parts. A tester showed what that costs jobs
that never reuse a name. A step that was repeated whole, after the branch had moved on, made a second commit and took the branch back. A rank that was repeated alone waited, and failed.

The old rule fails only a job that reuses a name, which the manual forbids. The frozen rank then prints a commit that has its files, and the other ranks fail.
A review found two more hazards of a reused name, by reading. An old attempt's repeated rank that is still running can join the new attempt. And a part with other bytes
makes the hub forget the name's commit, so a later repeat of the old step commits again.

## Two attempts in one commit

A part with other bytes used to take the place of the one that waited. So if a dead attempt's rank 0 was still running, the next attempt's ranks 1 and 2 made a commit with it, and all exited 0.
Yet the hub had seen part 1 twice, and so knew of both attempts.

| Rule | Verdict |
|---|---|
| The second content refuses only the senders that came before it | The old rank may still be uploading, and come afterwards |
| A name stands for its first bytes, even after its commit | A run that went back could not push step 100 again |
| **An unfinished step remembers every part that it has had, also a withdrawn one. A part at odds with those refuses the step until it expires** | Built |

Another number of parts, or other patterns, are at odds too, so the rule also replaces the displacing that is described below. A step of one part cannot mix, and is exempt.
The price is that a job which dies between its first part and its commit, and comes back with other bytes under the same name, is refused for a day. The refusal says to change `--step`.
`TestTwoAttemptsThatMeetUnderOneNameCommitNothing` fails without the rule. A repeat of the old step beside an unfinished new one is now refused too, where it took the branch back.

While no part has come from both attempts, their requests are those of one. That stays in the known issues, with the frozen rank that starts early.

## Found with it

- Repeats and withdrawals under a committed name left rows for a day, and were charged nothing. Now every sender counts until it expires, unless it makes a commit.
- The parts of a dead attempt with another number of ranks failed the next attempt's first rank. For a while the newcomer displaced them, and failed only if one of them was alive to object.
