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

## Found with it

- Repeats and withdrawals under a committed name left rows for a day, and were charged nothing. Now every sender counts until it expires, unless it makes a commit.
- The parts of a dead attempt with another number of ranks failed the next attempt's first rank. Now the newcomer displaces them, and fails only if one of them is alive to object.
