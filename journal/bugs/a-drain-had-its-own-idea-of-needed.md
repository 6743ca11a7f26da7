# `drain` called nodes empty that an undo or a backup still needed

**Found by** testers, which are models. Three cases lost a file on a cluster, and the fourth was read from the code.

| Case | Cause |
|---|---|
| After a restore, 21 silent hosts had the only shards of a deleted file that could be undeleted | Only bundles that a file uses counted for a host that had not been searched |
| 21 hosts refused their shards, and the file was uploaded again. An earlier backup lost it | A replaced generation counted as not needed |
| A restore's search missed a newer backup, and the stagers had its staged files | Pieces that no known backup lists did not count |
| A shard was marked as absent only because its host was down | The drain took every such mark for a listing's |

**Fix.** What cleanup would keep, a drain does not leave behind. `storage.IsNeeded` is cleanup's test, and pieces of lost commands count until `give-up`. An absent mark is believed only
of a node that has been listed since it was last down. After a loss, a silent node counts as not empty while ten hosts are unsearched, since those could hide a backup.

**Options.**

- Waiting for a replaced generation had been rejected before, because a new upload would then not end the wait until the backup expired. So the rescue now rebuilds the old generation from the new one.
  In the tester's script the drain ends, and the restored backup has the file.
- Having no exception at all would bring back [dead hosts that cannot be drained](drain-fails-after-restore.md). A bundle that no file uses is still let go if ten shards cannot exist, counting one on each unsearched host.
- A separate mark for "its host was down" would need a new version, and would leave the stored marks ambiguous.

**Cost.** After a restore, most drains need `give-up` first, and say so. A dead host whose shard of a lost file really is gone needs `remove --force`. A drain has each host listed that this leader has not listed yet.
A new upload heals the backup only if its stored bytes are the same.

**Tests.** `drainneeded_test.go` in `internal/control/upkeep/repair` has one for each case.
