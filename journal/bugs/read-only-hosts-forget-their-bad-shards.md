# Read-only hosts forget their bad shards

**Found by** a model, as an independent tester.

**How it showed.** 21 shards rotted on disks that had turned read-only. After a restart of the hosts and a restore, `fsck` passed for a lost file.

**Cause.** A host that could not save its list kept it in memory and confirmed it. Nothing tried the save again.

**Partly fixed.** Such a host now fails the call, so the leader tells it again each second until the list is saved. Step 7 of the restore names the case.

**Still open.** The names are lost if both the host and that leader stop before the disk can be written, as in the script. A fix would keep them on other hosts too. There was no time to try that.

**Test.** `TestAHostIsToldOfABadShardUntilItHasSavedTheName`.
