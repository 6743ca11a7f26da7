# Bundles stayed in staging for an hour for one dead host

**Found by** a tester, which is a model. A host gave its receipt and died before the job's slowest host was done. With 39 of 40 hosts up, those bundles stayed staged, and the next push hung.

**Cause.** The step that records shards [gives up those on hosts that are down](copies-freed-for-dead-shards.md), but not if the same attempt had written to such a host. That exception
keeps a leader that is cut off from going round in circles. With 30 shards proven, no further job was planned.

**Fix.** The exception holds only while the leader is cut off. At any other time the roster keeps stagers from the hosts that are down, so there is no circle.

**What would not have worked.** Planning a job that writes nothing would, before version 5, have freed the copies in favour of the dead host's shard.

A bundle that is placed while the leader is cut off needed [a later fix](copies-stayed-staged-after-a-cut.md).

## Cost

One shard is written twice. Recording an attempt that wrote to a host which is down reads the list of nodes.

**Test.** `TestStagedCopiesAreNotFreedForShardsOnHostsThatAreDown` in `gateway/ingest`, whose second case is now stricter.
