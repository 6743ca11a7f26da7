# A restore forgot damage that the hub had found

**Found by** a model, as an independent tester.

**How it showed.** After a backup, 21 shards rotted and `fsck --deep` said LOST. After a restore, `fsck` exited 0 and `status` said Safe.

**Cause.** Only the catalog had the marks. A bad shard stays on its host, and the search after a gap compares only names and sizes.

**Fix.** The leader tells each host the names of its shards that were found bad, and the host keeps the last 1,024 in a file. After a gap, each leader asks every host once, and has a stager read those that the catalog takes for good. `fsck` waits for that. Only the read marks a shard, so a mistaken or false entry costs one read. A host of an earlier release answers 404, which counts as an empty list.

**Not chosen.** Setting the shard aside on the host would let a mistaken verdict destroy it. A full audit after every restore takes weeks on a large hub. A backup after each finding does not help a restore of an older one.

**Limits.** A host in S3 has no folder, and keeps its list in memory. A finding is lost if the leader dies in the second before the host is told. Staged copies have no list. Until the reads have ended, `status` goes by the restored catalog, as it does for absent shards.

**Tests.** `TestShardsThatLostCommandsFoundBadAreReadAgain`, and `TestARestoreDoesNotForgetDamageThatWasFound` in `test/e2e`.
