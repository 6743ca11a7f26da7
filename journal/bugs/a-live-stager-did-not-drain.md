# A live stager could not be drained while under 30 hosts were up

**Found by** a model, which listed it among the known issues.

**How it showed.** With 25 hosts up, a bundle stayed staged. `granary drain` of one of its stagers failed, although other stagers had room.

**Cause.** A draining stager's copy still counts, so no other was made, and only placement freed a copy that counts.

**Fix.** If placement can get no further, such a bundle gets one more copy. From version 5, the catalog frees a draining stager's copy when it records an outcome and three other stagers have one.
Those must be proven, not down and not draining.

A tester, also a model, found two gaps in that. If the fourth copy was older than the drain, no job ran, so nothing freed the draining one. A placement that writes nothing is now planned for it.
And while the hub looked cut off, a placement was always planned and always failed, so the drain neither moved nor failed. Such a placement no longer counts as progress.

The drain also waited without end while hosts answered probes and broke every write, since a placement could always be tried. Now the copy is made anyway once the stager has been draining for 20 s.
Our first form made it at once. Then a drain of hosts and stagers together could have ended while a placement was still writing to those hosts.

**Left.** The drain still fails for a shard that the stager holds in place of a host.

## Cost

Each such bundle is copied once more between stagers, as is each that a stager still has 20 s into its drain.

## Tests

`TestAStagedCopyLeavesADrainingStagerOnceThreeOthersHaveOne`, `TestADrainingStagersCopyIsReplacedWhileItsPlacementIsTried` and `TestADrainingStagersCopyIsReplacedWhileTheHubLooksCutOff`.
