# A stalled host held up fsck after a restore

**Found by** a model, as an independent tester.

**How it showed.** A host that had listed bad shards hung at reads. After a restore, plain `fsck` took 56 s for one bundle and 170 s for 100.

**Cause.** The fix for [forgotten damage](a-restore-forgot-damage-that-was-found.md) made `fsck` wait for those reads with no limit.

**Fix.** It waits 20 s for the shards that their bundles can do without. What is unread by then does not count, so the file is listed as at risk, and the leader goes on reading. One limit for all reads was not chosen: slow hosts would have turned LOST into NO ANSWER.

**Limits.** `fsck` still waits for stalled hosts if a bundle cannot be rebuilt without their doubted shards.

**Tests.** `TestFsckLeavesAShardUncheckedThatItsBundleCanDoWithout` and `TestFsckWaitsForTheShardsThatDecideALoss`. Their first version hung, because no shard counts after a gap until the inventory. So `fsck` now also renews its picture of the nodes before the review.
