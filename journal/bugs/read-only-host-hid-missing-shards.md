# On a read-only host, listings stopped finding missing shards

**Found by** a tester, which is a model. It removed a shard and remounted the disk read-only, as ext4 does when it finds damage.

**How it showed.** After three listings the shard still counted, and 20 more hosts took the file.

**Cause.** An inventory ended at the first stray that it could not delete, before it had marked what was absent. Every later one met the same stray.

**Fix.** After such a failure the inventory leaves the strays alone, compares the rest, and reports the failure last. The host also shows as [unwritable](failing-syncs-unseen.md).

**Cost.** None.

**Test.** `TestInventoryMarksWhatAHostLacksAlthoughItCannotDelete`.
