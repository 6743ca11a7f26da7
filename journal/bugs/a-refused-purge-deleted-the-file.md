# A refused purge deleted the file from its branch

The journal listed this as harmless, and a tester, which is a model, showed it. A tag and a purge were sent at once. The purge got 409, yet `main` had its commit and answered 404 for the file.

## Cause

The gateway made the deleting commit first, and the catalog confirmed the check only in the next command. Each later step was confirmed by itself too, so a purge of many files
could be refused after it had taken some.

## Fix

From version 5 one command, `BeginPurge`, confirms the check, makes the commits, and marks all the files as doomed. The later steps cannot be refused, and the leader takes them if the gateway dies.
`trash/doomed.go` says how other commands treat a doomed file.

| Also considered | Problem |
|---|---|
| Make the commit after the last step | A gateway that dies leaves a branch that cannot be downloaded, and later steps could still be refused |
| Purge all the files in one command | A thousand checkpoints do not fit its budget, and would stall the hub |
| Lock the repository's refs while a purge runs | A dead gateway would hold the lock, and protections are set for whole owners |

Paths beyond the 25,000 of one commit, and branches beyond a sixteenth of the command's budget, are left to commands that follow. If the gateway dies just then,
those paths stay on their branches, as with `rewrite_history=False`, until [the purge is run again](a-rerun-left-a-purges-paths.md).

A second tester found three gaps in the first version:

- The leader looked for work only when names changed, so on a quiet hub a dead gateway's purge stayed half done. It now also looks for a purge that is over 10 s old.
- A duplicate made meanwhile kept the doomed files. It is now refused, as beside any purge.
- Commits to 1,000 branches of a large tree passed the budget, since I had counted only their paths.

My first mend of the last sent the later commits without the user's token, which only a real cluster refuses. `TestAPurgeDeletesMorePathsThanOneCommitMay` in `test/e2e` covers them.

## Cost

Two more writes for each file. A tag or an undo waits for a purge that has begun. The audit trail has one entry for a purge, where it had one for each step.
Until the cluster is at version 5, purges run as before.

## Tests

`TestAPurgeThatATagOvertakesChangesNothing` in `internal/gateway/purge`, `purge_test.go` in `internal/catalog/repos/purging`, and `TestTheLeaderFinishesAPurgeOnAQuietHub` in `cleanup`.
