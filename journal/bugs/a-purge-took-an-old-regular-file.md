# A purge took a regular file of the first release

Known from the code since the second release. If an old commit had a regular file with the bytes of a large one, a purge of the large one took both, and git could no longer clone the repository.

## Cause

A purge reads only heads, and relies on a mark in the large file's row for the rest of the history. The first release set no such mark, and no undo before version 5 did.

## Fix

Before a repository's first purge at version 5, `BeginPurge` reads all its pages, in steps, and sets the marks. It then refuses a marked file itself.

A search of the whole hub after the upgrade was considered. Purges would have had to wait for it, and a duplicate made meanwhile could have escaped it.

## Cost

Each repository's first purge takes one more command, and one for each 8 MB or so of its trees. Until then `list_lfs_files` may show such a file as unprotected.

## Test

`TestAPurgeSparesARegularFileOfTheFirstRelease` in `internal/catalog/repos/purging`.
