# After a restore, a dead host could not be drained of a bundle that nothing needed

**Found by** a tester, which is a model.

**How it showed.** Cleanup had deleted a bundle that the restored backup still listed. `drain` of three dead hosts failed, although `fsck` was clean (`drain_fails_after_restore`).

**Cause.** The live hosts' listings marked 27 shards as absent. The dead ones could not be listed, so their three shards counted as pieces to move, and no job could rebuild them.

**Fix.** A drain does not wait for a piece that is out of reach, if no file needs its generation and that could not be rebuilt even if every node came back. Nothing is deleted
for that. Leaving out every unreadable bundle that no file uses was rejected: a backup may need it, and hosts that are only away may make it whole.

**Tests.** `TestADrainWaitsOnlyForShardsThatMayStillBeOfUse`.

## Cost

None.
