# A storm missed a file of a checkpoint that was to be kept

**Found by** `TestPromisesHoldUnderFaults`, once, at `8cef817a`: a download of job 23 got "404: the repository has no such file".

**Our wrong guess** was a race between a purge, the same bytes coming again, and cleanup. We had played the job against the rule alone, and it kept every checkpoint.

**Cause.** It was a real loss, and needed no fault. A model that wrote none of the product found it. The rule told two saves apart by the files that each had *changed*.
A checkpoint with a frozen shard, renamed away and back, changed D once and D + F the second time, so it counted twice and the one before was purged.
The rule skipped commits that only rename, but the storm's client writes a small file in each commit, and the test of the rule alone did not.

**Fix.** [Retention counts what was declared](../declared-checkpoints.md), and compares only the large files of the checkpoint that is to be replaced.
Three quarters of the generated jobs now write a small file in each commit. `TestWhatARuleTakes` has both histories, and `TestRetentionKeepsExactlyTheLastCheckpointsOfEitherClient` plays one on a cluster.
