# A stale undo went by commit ids

**Found by** independent testers, which are models, in a browser.

**How it showed.** An Undo page stayed open while others changed the ref. It then erased a tag's earlier releases, overrode a later release of the same commit, or brought back a ref that had been deleted again.

**Cause.** The guard compared commits, and a ref can leave a commit and return to it.

**Fix.** Each change gives its ref a new state, and an undo needs `--force` unless the ref is still in it. An undo restores the state before, so a chain of changes can still be undone in turn.
A change also records which earlier releases its tag had, and a forced undo withdraws none of those.

**Options.** Requiring the newest change would have refused such a chain, since each undo is a change. Deriving the state from the list of changes fails when `--as` takes a change off the list and leaves the ref alone.

**Found on the way.** Undoing three releases in turn left the last of them for `--back` to return to. It was taken for the undo of a rollback, so a change now says which way it went.

**Tests.** `undoing/stale_test.go`, and `TestReviewingAndUndoingInABrowser` in `test/extra`.
