# A restore made a repository public again

**Found by** a tester, which is a model.

**How it showed.** After the last backup, an owner purged a file and made her repository private. The catalog was restored. Both changes were undone, and
the weights that she pushed next were public. A private repository that was newer than the backup had the same fault: a job's next upload created it again, as public.

**Cause.** The only record of those changes was in the catalog that was lost. The restored one cannot tell this repository from any other public one.

**Fix.** The restore fails closed. Before any node serves the catalog, every public repository is made private, and so is every account's default.
The catalog notes which ones, and `granary republish` sets them back, for one owner or for all.

That command must not cause the leak itself. So it skips whatever has had its visibility set since the restore, and any repository
that has had a commit, a discussion or a new name since. It also leaves former names as they were, which an ordinary publication does not.

| Option | Verdict |
|---|---|
| Name visibility and purges in the restore's output | Tried first. It is no fix |
| Refuse pushes until the owner confirms | It stops every training run, and still serves the purged file |
| Take a backup after each such change | It only narrows the window, at the price of a whole catalog each time |
| Write each withdrawal to the hosts before it is acknowledged | It needs no human. But it is a new stored format, and making something private would fail while hosts are away |
| **Make everything private** | Chosen. It had been rejected because every owner would have to publish every repository, which one command now does |

**What is left.** An operator who publishes all before the owners have repeated their changes gets the old result. A purged file is back for
the repository's own readers, and tokens and members that were removed are back too. A rollback of three disks
also loses changes, and withholds nothing, since it cannot be seen. For `--accept-loss`, see [its own entry](accept-loss-published-a-private-repository.md).

## Cost

After a restore, nobody outside an owner can read its repositories until `granary republish` has run. A repository that a job has pushed to by then
must be published by one of its admins. Version 5: two tables and four commands.

## Tests

`TestARestoreMakesEverythingPrivateUntilItIsPublishedAgain`, and in `test/e2e` `TestRestoreAfterLosingEveryControlNode`.
