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

Paths beyond the 25,000 of one commit are deleted by commands that follow. If the gateway dies just then, those paths stay on the branch, as with `rewrite_history=False`.

## Cost

Two more writes for each file. A tag or an undo waits for a purge that has begun. The audit trail has one entry for a purge, where it had one for each step.
Until the cluster is at version 5, purges run as before.

## Tests

`TestAPurgeThatATagOvertakesChangesNothing` in `internal/gateway/purge`, and `TestAPurgeThatHasBegunTakesEffectAsAWhole` in `internal/catalog/repos/purging`.
