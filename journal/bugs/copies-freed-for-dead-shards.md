# A file's staged copies were deleted in favour of shards on dead hosts

**Found by** a tester, which is a model. With 16 of 40 hosts away, a bundle had 3 copies and 24 shards. Those 24 hosts died, and showed as `down`.
When the 16 returned, placement wrote the other 6 shards and deleted the copies. The file was lost.

**Cause.** The catalog freed the copies once 30 shards were proven, and a shard on a host that is only down is. The planner had the right guard, but only for a job that writes nothing.

**Fix.** From version 5 the step that records shards [knows which nodes are down](sent-bytes-dropped-for-dead-stagers.md), and frees no copy or held shard on the strength of a shard
there. If only such shards stand in the way, it marks them absent, so that placement writes them to other hosts. This replaced a rule of the same kind for uploads alone.

Marking alone would have gone round in circles while the leader is cut off from hosts that the stagers reach: each attempt would have had the
shards of the one before written again. So an attempt that has written to a host which seems down marks nothing, and the copies wait.

The first version trusted any host that had given a receipt in the same job. A second tester had 20 such hosts die while the job waited for a slow one, and the copies were freed.
It also made pushes fail while only the leader was cut off from the hosts: their new bundles were freed, and then judged out of reach. That exception is gone.

**Cost.** A shard is written twice if its host goes down between two attempts. The case where it does so during the last one was [fixed later](copies-wait-for-a-dead-host.md). While the leader is cut off, bundles stay staged.

**Test.** `TestStagedCopiesAreNotFreedForShardsOnHostsThatAreDown` in `gateway/ingest`.

[The cost in time](../what-the-fixes-cost.md) was measured together with that of the other fixes.
