# A plain sync to a bucket was refused as a copy of two commits

**Found by** an independent tester, which is a model. A job listed a repository, uploaded a folder to it, read `config.json` back, and synced the folder to a bucket. It got a 412. The sixth release saved the files.

**Cause.** [Batches of uploads had come to be checked](copies-to-a-bucket-were-not-all-checked.md), and any earlier listing by the process counted as the start of a copy.

**Fix.** A batch that only uploads is no copy if the process has made a commit, or listed that bucket, since it saw the source. A copy does neither, and a sync always lists its target. A batch that copies a large file is checked as before.

**An option that lost.** Forgetting the source at each commit would let one thread's upload switch off the check of another's whole copy.

**What is left.** A direct `batch_bucket_files` of several files still gets one 412 if one of them was downloaded after an older listing, and another process has changed it in between. Those are the requests of a mixed copy.
A batch of a copy's small files is not checked if another thread has committed, or listed the bucket, meanwhile.

**Test.** `TestUploadsToABucketAreNoCopyAfterACommitOrAListingOfTheBucket`.
