# `drain` called hosts that refuse reads empty, and `remove` then lost a file

**Found by** a tester, which is a model.

**How it showed.** 21 of a bundle's hosts answered probes and refused reads, with their shards intact. The manual says to drain such hosts. `drain` moved nothing and
exited 0, `remove` needed no `--force`, and the file was lost.

**Cause.** An earlier fix of this round marks a refused shard as missing, so that it is rebuilt. The drain took every missing shard for one that is gone.

**Fix.** While a bundle cannot be read, a marked piece counts as left unless its node's listing lacks it. Wrong shards had that rule already.
The first fix counted hosts that were down as readable. A second tester, also a model, lost a file with 20 dead hosts and one that refused. Only shards within reach count now.
Shards that nobody could read do not count either.

A third tester found two faults in the rule for [remnants](drain-fails-after-restore.md). It took refused shards for gone, so a deleted file was lost before `undelete` brought it back.
And it took shards on removed hosts for ones that may return, so a new upload did not end the wait. Now a removed host's shards are gone, and those that a read has marked are gone
only once a newer generation has all of the bundle. Never counting them as gone would not have worked: a corrupt shard has the same mark as a refused one, and would hold up the drain after a new upload.

That still gave up shards that an earlier backup named, until [a later fix](a-drain-had-its-own-idea-of-needed.md).

**Cost.** A host with a corrupt shard of a bundle that really is lost now needs `remove --force`, or a new upload of the file. After a purge the drain waits until cleanup has deleted the bundle.
So it does for a restored catalog's remnant that a read marked before a listing did.

**Tests.** `TestADrainWaitsForARefusedShardThatAFileMayNeed`, `TestADrainLetsAMarkedShardGoOnlyIfNothingCanNeedIt`, and the testers' scripts on a cluster.

**Left.** A later listing does not tell a marked shard that is really gone from one that was refused. So such a shard of a lost and deleted bundle holds up a drain while a backup lists it,
as a fourth tester, also a model, showed with `test/known/leads/drain_waits_for_a_shard_that_is_gone.py`. That errs on the safe side.
No fix was tried. If a listing could turn a read's mark into that of an absent shard, a host whose disk was away would pass for empty, and the next listing would count a corrupt shard again.
