# A live stager could not be drained while under 30 hosts were up

**Found by** a model, which listed it among the known issues.

**How it showed.** With 25 hosts up, a bundle stayed staged. `granary drain` of one of its stagers failed, although other stagers had room.

**Cause.** A draining stager's copy still counts, so no other was made, and only placement freed a copy that counts.

**Fix.** If placement can get no further, such a bundle gets one more copy. From version 5, the catalog frees a draining stager's copy when it records an outcome and three other stagers have one.
Those must be proven, not down and not draining.

A tester, also a model, found two gaps in that. If the fourth copy was older than the drain, no job ran, so nothing freed the draining one. A placement that writes nothing is now planned for it.
And while the hub looked cut off, a placement was always planned and always failed, so the drain neither moved nor failed. Such a placement no longer counts as progress.

**Left.** The drain still fails for a shard that the stager holds in place of a host. By the code, it waits without end while hosts answer probes and break every write.

## Cost

Each such bundle is copied once more between stagers.

## Tests

`TestAStagedCopyLeavesADrainingStagerOnceThreeOthersHaveOne` and `TestADrainingStagersCopyIsReplacedWhileTheHubLooksCutOff`.
