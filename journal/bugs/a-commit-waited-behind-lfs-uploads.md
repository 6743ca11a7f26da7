# A commit of a few megabytes waited behind LFS uploads

**Found by** a tester, which is a model, as the limit of [an earlier fix](lfs-backlog-blocked-small-commits.md).

**How it showed.** With staging full, two users' LFS uploads waited on a gateway of 1 GiB. A third user's commit of 4 MB of text waited with them, although staging keeps room for it.

**Cause.** LFS uploads could reserve the whole budget for requests, and keep it while they waited.

**Fix.** An LFS upload starts only if it leaves 72 MiB free, which covers a commit's full batch of files. On the smallest gateways that would allow only one at a time, so there they pack bundles of half the size.
The same commit then landed with staging full.

Two other ways were rejected. The pool for small changes gives one user 10 MiB, too little for a file of 1 MiB. Giving memory back during the wait would only let further uploads take it.

**Left.** Staging keeps room only for bundles of up to 8 MiB, so a larger commit waits its turn there. So does one that finds every upload buffer taken.

## Cost

Up to one LFS upload fewer runs at once. With under 290 MiB for requests, LFS uploads make over twice as many bundles.

**Test.** `TestUploadsLeaveMemoryForACommit`.
