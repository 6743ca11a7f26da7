# `drain` called hosts that refuse reads empty, and `remove` then lost a file

**Found by** a tester, which is a model.

**How it showed.** 21 of a bundle's hosts answered probes and refused reads, with their shards intact. The manual says to drain such hosts. `drain` moved nothing and
exited 0, `remove` needed no `--force`, and the file was lost.

**Cause.** An earlier fix of this round marks a refused shard as missing, so that it is rebuilt. The drain took every missing shard for one that is gone.

**Fix.** While a bundle cannot be read, a marked piece counts as left unless its node's listing lacks it. Wrong shards had that rule already.
The first fix counted hosts that were down as readable. A second tester, also a model, lost a file with 20 dead hosts and one that refused. Only shards within reach count now.

**Cost.** A host with a corrupt shard of a bundle that really is lost now needs `remove --force`, or a new upload or a purge of the file.

**Test.** `TestADrainWaitsForARefusedShardThatAFileMayNeed`, and the tester's script on a cluster.
