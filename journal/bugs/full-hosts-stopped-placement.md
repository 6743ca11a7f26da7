# Full hosts stopped placement and draining, and nothing said why

**Found by** testers, which are models. Four finds had one cause.

**How it showed.**

- With one of four failure domains full, no bundle was placed, though 36 hosts had room.
- With three of 32 hosts seven-eighths full, bundles stayed staged, and `status` gave no warning.
- `drain` waited for ever when the other hosts had less room than a shard.
- A full host was listed as "requests fail or hang". After its disk had lost its shards, it still took no new ones.

**Cause.** There were three ideas of "has room". Placement asked for the shard's length outside the reserve for repair. The leader took any free block, reserve included. The cap on failure domains ignored room. Besides, a refusal for lack of room was scored as a failure, and only stagers counted their folders again.

**Fix.** `shardio.HasRoom` is the one definition, for placement and for the leader's plans. A host is *full* if it cannot take a shard of the largest new bundle. `nodes` says so, and `status` warns when the others are too few. From version 5 the catalog records which hosts are full, and loosens the cap to do without them. A refusal is not scored, and a full host counts its folder again.

**What was rejected.** Leaving full hosts out of the cap, like lost ones, would tighten it to 8 once all were full, and then three domains could not even take repairs. So they only ever loosen it. Clearing the mark at the first free shard would change the cap back and forth, and each tightening moves shards, so a host must first free a 64th of its disk.

**Cost.** A command and a field in version 5. Until the cluster has that version, a full domain gets only the warning. While a domain is full, the others take more of each bundle, as they do while it is lost.

**Tests.** `TestFullHostsLoosenTheCapOrAreNamed`, `TestNoRepairIsPlannedForAHostWithLessRoomThanTheShard`, `TestHostThatHasJustFilledUpIsNotScoredAsFailing`, `TestFullHostGetsBackTheRoomOfLostShards`.
