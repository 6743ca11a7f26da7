# The hub deleted the backup that it had just been restored from

**Found by** a tester, which is a model.

**How it showed.** An operator restored the backup that `status` named, after the other history had taken three backups or after the grace.
With under 30 hosts up, the hub's first backup failed, and the restored one was deleted all the same. The live history had no backup left.

**Cause.** Expiry spared the last entry of `Backups.Kept`, and thinning the last three. After a restore those are the other history's, which have higher ids.

**Fix.** An adopted backup stands in for none of the catalog's own. The newest own backup does not expire, and thinning sees only own backups, also as
neighbours. `status`, the metric and the schedule go by the newest own backup too. Being adopted outlasts `give-up`, so that changes nothing here.

## Cost

It is part of version 5 (`OwnBackupsAreKeptApart`). A few more backups may be kept while there are two histories.

**Test.** `TestBackupsOfLostCommandsStandInForNoneOfTheCatalogsOwn` in `internal/catalog/interleave`.
