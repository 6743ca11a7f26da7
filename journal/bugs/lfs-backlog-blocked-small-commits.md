# With staging full, two LFS uploads stopped every small commit

**Found by** a tester, which is a model.

**How it showed.** Two users' LFS uploads waited for staging on a gateway of 1 GiB. A third user's commit of 10 kB waited with them.

**Cause.** Each upload holds 109 of the 240 MiB for requests while it waits. Storing any regular file took 33 MiB, for two windows and a whole index of chunks. Staging and the upload buffers keep headroom for small commits, but this budget did not.

**Fix.** Storing takes memory in proportion to a small input: under 2 MiB for 10 kB. Changes with a small body have a pool of their own, as reads do.

Either half alone fails: uploads of other sizes fill the last megabytes, and 33 MiB do not fit what the smallest heap can spare. We rejected keeping 48 MiB of the one pool free,
because a gateway of 1 GiB would then run one LFS upload at a time, and one slow user would stop the rest.

## Cost

The pool comes out of the heap's room for garbage. An input of under 8 MiB looks for reusable chunks in up to 16 times less of each earlier file.
A commit of over 1 MiB still waited, which [a later fix](a-commit-waited-behind-lfs-uploads.md) ended.

## Tests

`TestASmallCommitNeedsNoMemoryThatUploadsCanHold`, `TestSmallChangesGoOnWhileUploadsHoldEverything`.
