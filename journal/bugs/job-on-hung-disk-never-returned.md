# A stager whose disk hung kept its jobs for good

**Found by** a tester, which is a model, once with hanging reads and once with a frozen XFS.

**How it showed.** Bundles stayed staged, or never got their third copy, while the stager was `up` and others were idle. Two more stagers then took a file.

**Cause.** A call to a disk ignores the job's deadline. The stager went on polling, and the leader took jobs only from one that was silent.

**Fix.** The stager's [own checks](dead-disk-counted-as-up.md) find a hanging disk. The leader takes all jobs from a lost stager, and copies from an unwritable one. It also takes any job that has run for twice the stager's own deadline, or eight times for a check or compaction, since one file may hang while the checks pass, and an older stager has no checks. That job's memory stays charged to the stager until it ends there.

**What was rejected.** A fixed deadline alone would have taken a minute or more for each job, and gone on giving jobs to that stager. It could also stop a slow job for ever, so the time doubles at each overrun.

**Cost.** An overdue job may run twice, which is harmless.

**Tests.** `TestJobIsTakenFromAStagerWhoseDiskHasFailed`, `TestOverdueJobKeepsItsRoomUntilItEnds`.
