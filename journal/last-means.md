# Keeping and using the last means of rebuilding

## Problem

An independent check lost data in four ways, each time because the leader trusted the catalog over the disks, or
looked after only what the catalog lists. The options below were weighed by reasoning; none was timed at size.

## Sweeping a stray of a stored bundle

After running hosts' files were put back from an older copy, one `fsck` deleted 29 or 30 of the last 30 good shards.

| Option | Verdict |
|---|---|
| Sweep in the pass after the one that found it | An inventory of one host says nothing of the others, and a new leader forgets the first pass. |
| Use the listings of the same inventory | Free, but only when all hosts are listed together, and it ties the rule to how listings are fetched. |
| Ask the listed holders, after the stray was found | **Chosen.** Up to 30 small calls for each stray, ending at the twentieth yes. |

Asking gets 15 s and 8,192 strays for each node and window, after the node's missing pieces are marked. The rest wait.

## Displaced pieces of a lost bundle

| Option | Verdict |
|---|---|
| List them again | An order to delete them may be on its way. |
| Copy them one by one under a new attempt | A shard may have been replaced because it was wrong, and would then count again. |
| Read the bundle, check it against its table, write new shards | **Chosen.** |

The leader does it, one bundle at a time, and writes only 10 shards, so that stagers do two thirds of the writing. The
strays stay until there are 20. It remembers no strays: it asks the nodes whose inventories spared any.

## Backups on draining and slow hosts

A backup's shards are not in the catalog, so mending now leaves a report in the leader's memory, which `drain`, `remove`,
`status` and `fsck` read. A drain is unknown until one mending has covered every backup. From then on it stays empty, or
each `remove` and each new backup would make the next `remove` fail.

Mending used to rest for ten times its last duration, so one call that timed out after 20 s stopped it for 200 s. It now
runs on every change. Once half the hosts have answered, the others get three times as long again, and at least a second.

## Files that only a newer backup has

| Option | Verdict |
|---|---|
| Import their generations in the restore command | An accepted loss and a rollback adopt newer backups too. |
| Import them with their pieces | The other catalog numbers nodes in its own way, and pieces may have moved since. |
| The leader imports them with no pieces, as superseded | **Chosen.** Their pieces become orphans, and adoption does the rest. |

Generations lie near the start of a backup, so the rest is not read. Each import makes the leader search the nodes again.

## Left as it is

A first-release folder with no pieces is stamped by whichever host first starts on it, so after a swap and back its old
host is refused. That host had nothing in it, and starts on an empty folder. Letting any host take a stamped folder with
no pieces would cure this, but a full host that met one would then have all its shards rebuilt, where today it refuses
to start. Stamping later helps only until the other host is given a shard.
