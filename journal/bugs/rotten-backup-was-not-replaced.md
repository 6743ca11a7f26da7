# A backup that was beyond repair was not replaced until the next scheduled one

**Found by** a model, as an independent tester.

**How it showed.** `fsck --deep` found 21 shards of the only backup rotten. For up to an hour no backup could be restored, unless the operator took one.

**Cause.** The schedule went only by the newest backup's time.

**Fix.** The leader takes a backup as soon as a mending finds a segment of the newest with under ten shards, if 30 hosts are up. Shards on hosts that are only away count,
so a restart causes none. It then waits up to 10 minutes, or hosts that spoil every backup would cause a stream of them.

**Left.** A backup of which no host gives the index waits for the schedule, since that looks the same as hosts that are away. A cluster with no schedule replaces none.

**Test.** `TestABackupBeyondRepairIsReplaced` in `test/e2e`.
