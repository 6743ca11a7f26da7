# Another write ended half a dataset

**Found by** an independent tester, which is a model. [One of our own fixes](a-dataset-without-a-card-stayed-unfinished.md) had caused it.

**How it showed.** A numbered write died after its first part. Its user wrote another split with the same message, as Spark always does, and the half was released.

**Cause.** A last part ended every upload with its user and message.

**Fix.** The number of parts must be equal too. A first part marks the earlier uploads of that name as overtaken, and only a part that writes or deletes one of an overtaken upload's files takes it up again.
Such parts no longer join an upload by its announcements, since they also take those of writes that run beside them.

**Not chosen.** Letting a last part end only the uploads whose paths it has written. Spark renames its files after announcing them, so nothing but the numbers links its own parts.

**Test.** `TestAWriteWithTheSameMessageLeavesADeadOneUnfinished` in `catalog/repos/releasing`. Six of its seven cases failed before.

**Cost.** If two such writes overlap and both end, the first needs `--force`. That is a known issue.
A writer that left out its first part would still end a dead upload. We tried to show that with an unchanged first part, and the release was refused with both clients.
