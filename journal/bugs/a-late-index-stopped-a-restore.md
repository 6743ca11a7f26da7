# A restore failed on a backup whose index had arrived after the hub abandoned it

**Found by** a model, as an independent tester, in [the fix for interrupted backups](a-restore-picked-an-abandoned-backup.md). The index was still on slow links when the leader
looked for it. The leader abandoned the backup and deleted its shards, the index then arrived, and a restore picked that backup and failed.

**Cause.** An index was taken as proof of a backup. No order of the leader's steps can make that true, since a write may arrive at any later time.

**Fix.** A backup counts as deleted if a part of it has under ten shards, even with one counted for each of its hosts that is silent or lists no backup at all.
A restore says that it passes over such a backup, and the leader does not adopt one. `--backup` still tries it.

**Cost.** If 21 hosts of the newest backup have lost just its shards, a restore now takes the one before, and says so. It used to fail.

**Tests.** `TestARestorePassesOverAnIndexThatHasOutlivedItsShards`, and `TestABackupDoesNotCountAsDeletedWhileItsHostsAreSilentOrEmpty` for the other side.

The first form forgot such an index altogether. `TestAPlainRestoreRefusesTwoHistoriesOfVersion1` then failed, rightly: an index that has outlived its shards may be the only sign of another history. It now counts for that, and for the numbers that a restore skips.
