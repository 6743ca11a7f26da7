# A read across a restore joined two versions

An independent tester, which is a model, replaced a file after the last backup, began to read it, and restored the catalog. `curl -C -` and `HfFileSystem`
exited 0 with the start of the new version and the end of the old, in a repository and in a bucket.

## Cause

A range is served if its URL has meant no other file. The gateway asked the restored catalog, which knew of none.

## Fix

The command `NoteLoss` follows a restore and an accepted loss, and counts as a reassignment of every name. After `--accept-loss` the catalog used to issue the lost commands' numbers again,
so a cookie from before looked newer than the loss. `NoteLoss` therefore skips ahead, as a restore does.

I first meant to derive the loss from the rows that version 5 keeps of it. Reading those would have made every commit on the hub outdate every gateway's cached answer about names.

## Cost

After a loss, a program with no cookies [cannot resume by branch](no-download-resumed-after-a-loss.md), and must open a file before it reads ranges. That lasts, also for later files, since the lost commands may have had any path.
For 15 minutes, `HfFileSystem` workers with no cookies get 412. Restoring a backup of cluster version 6 or earlier records nothing, since that catalog cannot take the command.

## Tests

`TestNoReadGoesOnAcrossALoss` in `internal/gateway/pinning`, and `TestNothingThatAClientSawBeforeAnAcceptedLossCounts` in `internal/control/recovery`.

`TestRecentRowsChangeNoResult` sends random commands, all as if proposed at command 0. Once one of them had skipped numbers, the rest of that run only expired, and with a second such command too few ran.
Its entries now name the latest command, except one in 50. Its seeds and limits are as they were.
