# A backup's damaged shard counted again once it was rebuilt elsewhere

**Found by** a tester, which is a model, in [an earlier fix](rotten-backup-shows-as-whole.md).

**How it showed.** `fsck --deep` rebuilt a rotten shard on another host. A drain of that host moved nothing, and with 20 more hosts gone the restore failed.

**Cause.** The catalog forgot the damage as soon as any host had the shard. The first host still listed its copy, and was believed again.

**Fix.** The damage is remembered until the shard is written on that same host or read there as good, or the backup expires.
Deleting the copy was the other choice, but a host that lies now may have the right bytes.

## Cost

The list is longer. It keeps the 4,096 shards of the newest backups.

## Tests

`TestABackupsShardThatWasRebuiltElsewhereDoesNotCountWhereItRotted`.
