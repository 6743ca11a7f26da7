# A live stager could not be drained while under 30 hosts were up

**Found by** a model, which listed it among the known issues.

**How it showed.** With 25 hosts up, a bundle stayed staged. `granary drain` of one of its stagers failed, although other stagers had room.

**Cause.** A draining stager's copy still counts, so no other was made, and only placement freed a copy that counts.

**Fix.** If placement can get no further, such a bundle gets one more copy. From version 5, the catalog frees a draining stager's copy when it records an outcome and three other stagers have one.
Those must be proven, not down and not draining.

**Left.** The drain still fails for a shard that the stager holds in place of a host. It also fails if the fourth copy was recorded before version 5, or while one of the others was down.
Nothing frees the draining copy then until placement goes on.

## Cost

Each such bundle is copied once more between stagers.

## Tests

`TestAStagedCopyLeavesADrainingStagerOnceThreeOthersHaveOne`.
