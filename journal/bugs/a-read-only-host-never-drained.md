# A host with a read-only disk never drained after all control nodes had restarted

**Found by** a model, as an independent tester.

**How it showed.** The host had a shard that cleanup could not delete. Its other shards moved, but `drain` neither ended nor failed, and `remove` refused.

**Cause.** After such a restart, a drain waits until its node has been searched for orphans. The search took an inventory that could not delete a stray for one that had failed, and began again without end.

**Fix.** An inventory that fails to delete goes on noting orphans, where it used to skip the rest of the strays. It ends with an error of its own, which the search takes for a whole comparison.
`gc` and `fsck` still report it. The tester's drain now ends in 1 s.

**Cost.** None that we know of.

**Test.** `TestAHostIsSearchedThoughItsStraysCannotBeDeleted`.
