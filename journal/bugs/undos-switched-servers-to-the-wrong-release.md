# An undo switched servers to a release that nobody meant

**Found by** independent testers, which are models.

**How it showed.** Once a tag was deleted, the undo of any old move of it needed no `--force`, and every follower went to that old release.
And after `granary undo` had taken a bad release back, `release --back` returned to it.

**Cause.** The undo asked whether the ref had changed only if it existed. It also moved a tag like any other command, so the tag's history began with the undone commit.

**Fix.** From version 7, a deletion by a later change counts as a change. A tag lets go of the releases that an undo takes back, as it does for `--back`.
The undo of a rollback lets go of none.

**Tests.** `TestAStaleUndoDoesNotBringBackADeletedTagWithoutForce`, `TestARollbackNeverReturnsToAnUndoneRelease`, and `TestAForcedUndoWithdrawsEveryLaterRelease` for two cases that a tester found in the first fix.

**Changed test.** In `TestWhatATagHolds`, "a move by an undo" expected the undone commit at the head of the history, which is the bug. It now expects what `--back` leaves.

**Cost.** Retention may take an undone release's files, as it may a withdrawn one's.
