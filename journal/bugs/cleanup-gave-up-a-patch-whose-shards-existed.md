# Cleanup destroyed a patched file whose shards all existed

**Found by** two models, as independent testers of the sixth release.

**How it showed.** A file leaned on a base that had been deleted two graces before. A cleanup pass ran while 21 hosts were up without their
disks, or after a restore or `--accept-loss` and before the hosts had been searched. With every shard back, `fsck` said LOST and downloads got 503.

**Cause.** Cleanup gave up a patch whose pack looked lost, so that a purged base would not stay for ever. That dropped the patch's row, and
then the keys of its carriers. It went by the mark `Missing`, which a later listing lifts, and it knew nothing of pieces that were yet to be adopted.

**Fix.** Cleanup gives up no patch. The testers proposed waiting until the hosts are removed and all others searched, but a removed host can be added again, and a
plain bundle is then rescued from its shards. Only a user ends a lost file, by deleting it or uploading it again.

The change is in the leader's plan, so a cluster at version 6 is safe whenever a new node leads. `GiveUpPatches` stays, to apply old logs.
A patch that was given up already comes back only by an upload, or from an earlier backup.

## Cost

A purged base stays on the hosts for as long as a lost file leans on it. `granary fsck` names that file. Each pass tries once to make it plain, and `gc` counts that as a compaction left.

## The other steps that cannot be undone

These verdicts come from reading each command that drops a generation, a key, a piece or a backup, and each use of a bundle's standing in the catalog.

| Step | Rests on | Verdict |
|---|---|---|
| `Sweep` deletes a file or bundle | no reference, no open undo, no backup's need | sound |
| `Sweep` drops a superseded generation | no backup's need, and the grace | sound; a mark can only keep it for longer |
| `RecordUpload` or `RecordPack` replaces a weak bundle | marks, but the new generation is durable | sound; a placed one stays for the grace too |
| `RecordFiles` replaces an unreadable file's recipe | marks, but the new bundles are durable | sound |
| `RecordCompaction` drops chunks or a patch | the retirement's id, the last gap, and the new pieces | sound |
| `RecordPieces` frees copies or held shards | 30 proven shards on hosts that are up | sound |
| `RecordPieces` or `AdoptPieces` displaces a missing piece | a synced or checked piece in its place | sound |
| `CloseAttempts` | a lost owner or a clock | sound; nothing was acknowledged, and a lost result leaves orphans |
| `RemoveNode`, `GiveUpLostCommands` | the operator's word | sound; they drop no key |
| `MarkPieces`, `RecordListing`, `JudgeShards`, `NodesLost`, `DemandTopUps`, `RetireChunks`, `MarkForsaken` | marks | they drop nothing |
| An undo refuses a file that looks lost | marks | it drops nothing of the file |
| Purges, retention, and erasing repositories | users' requests and rules | they read no mark on a piece or node |
| `BeginBackup` and `FinishBackup` drop backups | the cluster's time | as documented |
| `AdoptBackups` forgets a backup that it did not find | the answers of half the hosts | unsound, and [fixed](one-history-deleted-the-others-shards.md) |
| An inventory deletes a piece of a dropped generation | this history alone | unsound after a restore, and [fixed](one-history-deleted-the-others-shards.md) |
| `RecordPack` frees the staged copies of a committed file | a key that only this command has | **unsound** if the command is lost |

## Tests

`TestAPatchKeepsItsCarriersHoweverLostItsPackLooks` and `TestALostPatchLetsGoOfAPurgedBaseOnceItIsPurgedOrUploadedAgain`. They replace
`TestAPatchKeepsAPurgedBaseOnlyWhileItsPackMayReturn`, half of which demanded the bug. `TestAnOldLogStillGivesUpTheSamePatches` covers the old command.

`TestALostPackKeepsAPurgedBaseUntilAnUploadMendsItsFile` replaces `TestALostPackLetsGoOfAPurgedBaseAndAnUploadMendsItsFile`, which also demanded the bug: the hub cannot tell
its deleted shards from those on an unmounted disk. The base must still leave within 32 days, now counted from the upload. The first hand-in overlooked that test.
