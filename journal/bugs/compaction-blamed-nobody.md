# Compaction saw a host damage shards, and blamed nobody

**Found by** a tester, which is a model, with a host that changed a byte early in each shard that it took.

**How it showed.** Three of ten bundles were compacted in five passes. The host stayed `up`, and went on getting shards.

**Cause.** Compaction read the new shards back, and kept only the number of bad ones.

**Fix.** It reports them like any shard that was acknowledged and not kept, so the host goes on trial.

**Cost.** None.

**Test.** `TestHostIsBlamedForAShardThatCompactionCannotReadBack`.
