# The last batch of `hf cp` to a bucket could have a file of another commit

**Found by** the model that wrote [the check of batches](copies-to-a-bucket-were-not-all-checked.md), as a gap in it. A copy of 1,000 large files and a small one saved the small one from a newer commit, and exited 0.

**Cause.** The client sends 1,000 files in a batch, so the small file came alone. A batch of one file was let through, since it looks like a plain download and upload.

**Fix.** A batch of 1,000 operations leaves a cookie, and the next batch to that bucket is then checked whatever its size, also for half an upload.

**Options that lost.** Telling `hf` by its `User-Agent` is a guess about a client. Refusing the full batch itself would save nothing of a mixed copy, but would also refuse a job that has read a changed file and then uploads 1,000 others.

**Cost.** The earlier batches have landed when the copy fails. A script whose last batch had exactly 1,000 operations gets one 412 if it then uploads a file that changed between its listing and its download.

**Tests.** `TestALastBatchOfOneFileHasTheCommitOfTheOthers` and `TestALastBatchOfOneFileDoesNotEndACopyOfHalfAnUpload`.
