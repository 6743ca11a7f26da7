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
| **A commit is told only to the pushes that were in it** | Chosen |

A push notes its senders' ids in `HF_HOME` until it has succeeded, so a rank that was killed is still recognised. Any other push waits for all the parts.
That removed a command, a query, a route and three timers. The price is that a rank which has succeeded, and is run again alone, waits and then fails. It says why at once.
A whole step that is repeated makes no commit while the branch has its files. If the branch has moved on, it goes back, as with a push from one process.

## Found with it

- Repeats and withdrawals under a committed name left rows for a day, and were charged nothing. Now every sender counts until it expires, unless it makes a commit.
- The parts of a dead attempt with another number of ranks failed the next attempt's first rank. Now the newcomer displaces them, and fails only if one of them is alive to object.
- The note of the senders went as soon as the id was printed, but a launcher goes by the exit status. A rank that was killed during the copy of `--keep-base` was run again,
  waited, and said that nothing was committed. And `--part 0/1` kept no note, so its repeat took the branch back. Every part now keeps the note until it exits with 0.
