# `hf cp` to a bucket could mix two versions, or take half an upload

**Found by** the model that wrote the check of copies, which listed it as a gap.

**Cause.** A batch was checked only if it copied a large file. The client uploads small files, and past 1,000 files it gives them batches of their own. Half an upload was noted only at a lookup of paths,
and a copy to a bucket only lists its source.

**Fix.** Every batch is checked, and a recursive listing notes half an upload too. A batch of one upload is let through, since one file is no mix.

**Tests.** `TestHalfAnUploadIsNotCopiedToABucket`, and two new cases of `TestACopyToABucketHasOneCommitOfItsSource`.

**Cost.** A recursive listing by the stock client takes one more cached query. A script that lists a repository, downloads a file that has changed since, and uploads it to a bucket among others gets one 412.

**What is left.** A copy of over 1,000 files fails after its earlier batches have landed. One that left a single file for its last batch [was fixed later](a-copys-last-batch-was-not-checked.md).
