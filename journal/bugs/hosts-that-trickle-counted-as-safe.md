# Eleven hosts that sent ten bytes a second counted as safe

**Found by** a tester, which is a model.

**How it showed.** `fsck --deep` of one file had not ended after 230 s, and `status` said "Safe".

**Cause.** The second stager reads only the shards that the first could not. All its recent transfers were then slow, so it [stretched its deadline](slow-links-missed-every-deadline.md) 256 times, to 80 minutes.

**Fix.** A check, and the leader's own read, give up a shard whose rate would miss even that longest deadline: under 86 bytes a second for this shard, and 330 for a full one. That changes no verdict on a steady link, and only brings it sooner.
The rate is judged when bytes arrive, and twice, so that a pause or a stall is not taken for a trickle. Checks also count the bytes on the socket now, since TLS makes a trickle look like silence.

**Rejected.** Blaming such hosts, which [once put sound ones on trial](shards-that-nobody-could-read-counted-as-safe.md). Their shards count as out of reach, and `status` names them.

**Tests.** `TestAStretchedCheckGivesUpAtOnceOnlyAHostThatCouldNeverFinish`.
