# An outsider's pull request undid a purge for good

A tester, which is a model, purged a file, and had a mere reader include the same bytes in a pull request, which the owner closed. Every reader could then download
the file from the old commits again, and it counted against the owner's quota.

## Cause

A file is committed or purged for a whole repository. The pull request's commit marked it as committed, and closing the pull request released nothing,
since old commits still named the file.

## Fix

From version 5, only someone who may write to a repository can commit a file that was purged from it. An outsider gets a 403 that names the file.
That also holds while the commits that named it are gone but an undo could bring them back.

The suggested fix, to purge the file again when the pull request is closed, was worked through and dropped. While the request is open the file is
readable in the owner's old commits, and the outsider can open another at once. A tag made meanwhile would lose a file on closing. A merge, a second request with the same
file, and an undo of the closing would each have needed a rule of their own.

A second tester got past my first version in a duplicate. I had asked for the file's row among the large files, which a duplicate lacks for a purged file.
The test is now whether any tree names the file.

The tester's script expects the outsider's upload to succeed, so it stops at the 403. The end-to-end test below takes its place. It has the same steps
and the same two checks, that the old commit refuses the file and that the owner's push fits, and it demands the refusal as well.

## Cost

An outsider whose folder has a purged file, such as a checkpoint that retention took, must leave it out. A file that a pull request brought back
before version 5 stays until it is purged again.

## Tests

`TestOnlyAWriterCanCommitAPurgedFileAgain` in `internal/catalog/repos/undoing`, and `TestAnOutsidersPullRequestCannotBringBackAPurgedFile` in `test/e2e`.
