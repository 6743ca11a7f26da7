# Hosts that listed shards falsely stopped a restore

**Found by** a tester, which is a model, by reading and then with a proxy in front of the hosts.

**How it showed.** Twenty hosts listed all 30 shards of a backup, and answered every read with an error. The restore failed each time, although the other ten had good shards.

**Cause.** Each shard was asked of one of the hosts that listed it, chosen at random, so the liars displaced the honest hosts. A claim was dropped only if a read showed damage.

**Fix.** The sealed index says which host took each shard. Every other try, starting with the first, asks that host if it still lists the shard.

A shard that was rebuilt on another host has no such record, so liars can still displace it. That matters only if fewer than ten of the first hosts give their shards.

## Cost

None.

**Test.** `TestHostsThatClaimEveryShardAndGiveNoneDisplaceNoHonestHost`.
