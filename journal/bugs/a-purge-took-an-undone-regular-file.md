# After an undo, a purge took a regular file

A tester, which is a model, deleted a branch whose history had a regular file, committed the same bytes to `main` as a large file, undid the deletion, and purged the large file.
The purge should have got a 409. It succeeded, the regular file answered 410, and `git clone` failed.

## Cause

A purge reads only the heads' trees, and relies on a mark in the large file's row for older commits. Only a commit set that mark, and the undo brought the regular file back without one.

## Fix

From version 5, restoring a page of a tree sets the mark for each of its regular files. It also revives one that was purged while the page was gone, since a clone needs it.

## Cost

An undo reads two more rows for each regular file over 4 KiB. Rows that an undo before version 5 left unmarked stay so.

## Test

`TestAnUndoKeepsItsRegularFilesFromAPurgeOfTheSameBytes` in `internal/catalog/repos/undoing`.
