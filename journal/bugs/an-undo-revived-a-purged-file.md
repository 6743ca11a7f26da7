# Undoing a branch's deletion brought back a purged file

A tester, which is a model, deleted a branch, purged a leaked file from its history, squashed `main`, and undid the deletion. Any reader could download the
leaked file by commit id. Without the squash it stayed purged.

## Cause

The squash released the file's object, and the undo restored it. Restoring an object revived every file that had been given up since the change,
and a purge and a release leave the same mark.

## Fix

From version 5, a purge records its command's number with its reason. Restoring an object does not revive a file that nothing has committed since that purge.
The purge's own undo still does, in either order, and so does the undo of a ref whose head has the file.

The suggested fix was to note at the release whether the file was committed. That would lose data: deleting a repository gives up all its files, so one that a squash
releases just afterwards would look purged, and no undo would bring it back. The second test below has that case.

A second tester found the same result by another way: undoing the closing of a pull request revived every file of its head, also one that it had only inherited.
An open pull request stops the purge of only what it adds, so its undo revives only that.

## Cost

One more field in the record of a purge. A purge from before version 5 has none, so for one grace after the upgrade an undo can still revive its files.

## Tests

`TestOnlyThePurgesOwnUndoBringsBackAFileOfABranchsHistory`, `TestUndoingAPullRequestsClosingRevivesOnlyWhatItAdds` and `TestAnUndoBringsBackAFileThatWasCommittedAgainAfterItsPurge` in `internal/catalog/repos/undoing`.
