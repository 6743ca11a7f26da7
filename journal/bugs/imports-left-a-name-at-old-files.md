# Imports exited 0 and left a name at old files

An independent tester, which is a model, found two ways. The source replaced a tag by a branch, and the imported tag hid the imported branch. And the slower of two imports brought back weights that the source had reverted.

## Cause

Nothing looked for a tag of a branch's name. An import noticed a newer one only by the branch having moved, and an import of a revert finds the branch right and leaves it.

## Fix

A branch is refused while a tag that the source lacks would hide it. It is not created either, since the tag could then not be deleted.

Before it moves a branch, an import asks the source again. If that has moved, and the tags here show that a later commit has been imported, it starts again.
Starting again whenever the source has moved would be simpler, but an import of a busy repository would never end.

## Cost

One more request to the source for each branch that moves. A whole newer import that fits between this check and the move is still not noticed, nor is one of an old commit from which the source has moved on again.

## Test

`TestImportLosesNoCommitAndNoTag` in `test/e2e`.
