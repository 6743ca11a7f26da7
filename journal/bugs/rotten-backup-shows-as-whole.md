# A backup that was beyond repair showed as whole again

**Found by** a tester, which is a model.

**How it showed.** `fsck --deep` found 21 shards of a backup damaged. A moment later `fsck` was clean, and `status` counted 30 shards.

**Cause.** Only that one mending knew of the damage. The next believed the hosts' listings again.

**Fix.** The catalog remembers the damaged shards that a mending could not write again, until they are written or a deep check reads them as good.
Only the deep check adds to the list, since it reads twice. Keeping the list in the leader's memory was rejected, because the next leader would be wrong again.

**What was left.** No backup was taken at once in place of the damaged one, until [a later fix](rotten-backup-was-not-replaced.md).

## Cost

A command (`NoteBackupDamage`) and a row of at most 4,096 shards, in version 5. Until the version has risen, nothing is remembered.

**Test.** `TestABackupBeyondRepairShowsAsSuchToEveryLeaderUntilItReadsWell` in `test/e2e`.
