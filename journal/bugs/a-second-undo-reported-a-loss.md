# A second run of an undo reported a loss

A tester, which is a model, started `granary undo` twice for a purge of 6,000 files. All came back, but one run exited 1 with "only some of the files came back".

## Cause

The runs share the steps, and the last step forgets the change. To the other run that looked like the end of the grace.

## Fix

From version 5 the catalog keeps the answer of a purge's undo for at least an hour, and a run that finds its change gone gives that answer.
Asking whether the files are still purged would not do, since cleanup may have dropped the list of them.

## Cost

One small row for each undone purge, until a later undo in the repository clears it.

## Test

`TestAnUndoThatAnotherRunFinishesSucceeds` in `internal/gateway/admin`.
