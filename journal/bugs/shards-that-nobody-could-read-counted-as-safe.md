# `status` said "Safe" of shards that nobody could read

**Found by** the model that fixed [hosts that stall part-way](hosts-that-stall-part-way-stayed-trusted.md), which left these two cases open.

**How it showed.** All 30 hosts of a bundle answered probes and broke off every long read. `fsck --deep` failed, and `status` then said "Safe: every bundle is on 30 hosts, and can lose any 20".
Eleven or more hosts that sent a few bytes a second were never marked either.

**Cause.** A check had two outcomes for a shard: mark it, or forget the failure. When no host sends a whole shard, the hub's own link may be at fault, so it forgot.
And any byte at all made a host "only slow".

**Fix.** There is a third outcome. The leader remembers the shards that neither the stagers nor it could read, if their hosts answered every probe. The census and plain `fsck` count them
as out of reach, `status` names their hosts, and they are read again every 5 minutes. Nothing is marked or replaced for that, and no host goes on trial.

**Undone.** The first fix also blamed a host that sent under 400 bytes a second. A tester, also a model, showed that this blames sound hosts: 32 checks share each link, so at 5 kB/s every one of them
trickles. With five fast hosts to vouch for the leader's link, the other 25 went on trial and `status` said "LOST". One transfer's rate says nothing of its host, so any byte is progress again,
for checks and for the leader's reads. Only a rescue as a whole keeps the floor, and it blames nobody.

**What would not have worked.** Marking all 30. A hub whose link loses large packets would call every audited bundle lost, and put all its hosts on trial.

**Left.** The memory is the leader's own, and holds 16,384 bundles. The next leader counts such shards until a read or an audit meets them again.
Eleven or more hosts that keep sending but are too slow for a check count as out of reach, and are not replaced until they are drained.
At first that [took hours](hosts-that-trickle-counted-as-safe.md).

## Cost

While the hub's own link is bad, `status` says "At risk" of sound data, and goes on saying so for up to 5 minutes afterwards unless `fsck --deep` is run.

## Tests

`TestShardsThatNobodyCanReadAreOutOfReachUntilTheyAreRead`, `TestWhoIsBlamedForShardsThatAnAuditCannotRead`, `TestAnyByteEndsASilence` and `TestACheckGoesOnWithASmallShareOfASlowLink`.
