# Lost commands, and what backups need

## Problem

"A piece is condemned once its attempt is closed and its generation does not list it" is true of one history. A restore,
`--accept-loss` and old disks each start a second one. Five tests in `test/e2e/lostcommands_test.go` fail on the first release:
after an accepted loss or a rollback, `fsck` finds a committed file with 0 shards; a backup names a generation that an upload
replaced, or that cleanup deleted; and a backup's shards are never rebuilt.

## Pieces of lost commands

Their backups, and the shards of their own generations, [wait for the operator](two-histories.md#a-backup-of-the-other-history).

| Option | Why not |
|---|---|
| Adopt offline, as the restore did | Every node has to answer at that moment. An accepted loss has no offline step. |
| Stop all sweeping for some days | It rests on a clock, and fills staging. |
| Record the skipped numbers, and never condemn what bears them | **Chosen.** It is in the catalog, so leaders and days do not matter. |

- **Every census leaves a gap.** Old disks look like a power cut. Gateways could report the highest step they saw, but they
  lose power too. A gap costs one row and one inventory. Nodes are doubted only when the loss is certain, since that makes
  pushes stage again whatever is on an absent host.
- **The gap alone was not enough.** An attempt that was open before it may have been recorded by a lost command. Widening
  the gap to the oldest open attempt would revive condemned pieces, so those attempts are marked one by one.
- **An adopted piece gets a row.** Without it, one that is later displaced is an orphan again, and could be listed while an order to delete it is on its way.
- **A spare shard stays until its bundle goes.** Deleting it once 30 others count looked harmless. But after a rollback the
  catalog counts shards on hosts that were drained and switched off, and the spare is the real one.
- **The leader reads each orphan,** 32 at a time, and not a stager: jobs are planned from listed pieces only. This was not timed at size.

After a restore or `--accept-loss`, no piece counts until its node has been listed. After any other election among all five, pieces go on counting, and until then
the leader [asks for those that a command would rest on](two-histories.md#pieces-that-lost-commands-deleted). It waits 10 s at most, and 2 s once most have answered.
If they are gone, the upload sends its bytes, or the commit fails and the next push sends them.

## Generations that a backup needs

| Option | Why not |
|---|---|
| Compare the backup's age with the grace | A replacement has no grace, and the newest backup has no age limit. |
| Move the old generation to a table of its own | Inventories, repair, audits and reads would each need a second case, or it would decay. |
| Leave it a generation, with a mark | **Chosen.** Only the counters and the census tell the difference. |

The mark holds `Meta.LastID` as of the last use. For a deleted bundle that is its retirement: taking the deletion instead
would keep everything for 14 days, not 7, since backups taken during the grace list the bundle but no file of it.

An upload of a weak bundle adds its copies to the stored generation if the bytes are the same. Replacing it always would
be simpler, but would write 30 shards to make up for one. The field for this first forked replicas in the upgrade test: the
encoder ignores `omitzero` on a struct that it writes as an array. The test of the wire form now checks for that.

## Backups over days

Hourly backups for 7 days are 168. Thinned, a simulated month never has more than 20, and the oldest is 6 to 7 days old.
An index cannot be rewritten under its name, so a rebuilt shard keeps its name and is found by listing the hosts.

## A full disk

Pebble panics when its log or manifest cannot be written, at times in its own goroutines, so nothing can recover. Exiting
would loop under systemd and say nothing in `control status`. Writes now wait below Pebble. A failed sync is not simply
repeated, because Linux may have dropped the pages: the unsynced bytes are written again first.
