# Eleven hosts that stalled in the middle of a shard were never marked

**Found by** the model that fixed [hosts that refuse](many-refusing-hosts-stayed-trusted.md), which left this case open.

**How it showed.** Proxies in front of 11 hosts, and then 21, passed probes and the first 30 kB of each reply. `status` went on saying "Safe", and `fsck --deep` of one file had not ended after 7 minutes.

**Cause.** There were two. With under 20 good shards the leader's word decides, and it read only one byte. And the check hardly ever got that far: a few bytes in 19 s look like a very slow link,
so a stager that had read only those hosts [stretched its deadline](slow-links-missed-every-deadline.md) by up to 256 times.

**Fix.** A check's read ends after a minute with no byte, however far its deadline has stretched. After the last stager, the leader reads the unread shards whole. It blames a host that twice
breaks off or sends nothing for 20 s, but only if another host of the bundle then sends it a whole shard. A host that is still sending after a minute is only slow.

**What would not have worked.** Reading more than one byte under a deadline would blame a slow fleet. Without the sound host, a leader and stagers behind a link that loses large packets would put every host on trial.

**Left.** If no host of the bundle sends a whole shard, none is marked. Nor are eleven or more that keep trickling. Both now [count as out of reach](shards-that-nobody-could-read-counted-as-safe.md).

## Cost

The leader reads whole shards that no stager could, for four bundles at a time. Marking such hosts takes about 4 minutes. A check gives up a link on which nothing arrives for a minute.

## Tests

`TestWhoIsBlamedForShardsThatAnAuditCannotRead` and `TestAStretchedCheckStillGivesUpAHostThatStalls`.
