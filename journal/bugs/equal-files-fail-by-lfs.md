# A commit of two equal large files failed or hung without Xet

**Found by** a tester, which is a model, with file objects and `CommitScheduler`.

**How it showed.** `best.pt` and `last.pt` had the same bytes. The upload failed with a false "the file changed during upload", and 0.36 hung.

**Cause.** The LFS batch asked for each of the equal objects. The client maps both answers to one operation, and two threads then read one file object.

**Fix.** A batch asks only for the first of equal objects, and counts it once against the quota.

**Cost.** None. The bytes are sent once.

**Test.** `TestEqualObjectsOfABatchAreAskedForOnce`.
