# Compaction

## Problem

A bundle stayed whole while any chunk lived. After 50 versions of which the last was kept, the hosts held 3.4 to 9.6 times the live
bytes, and a purged file's bytes stayed for as long as any neighbour. [Space](earlier-figures.md#space) has the figures, and the
comment of `internal/catalog/compaction` the argument for safety. The options below were weighed by reasoning, and only the chosen ones were built.

## Who knows which chunks live

| Option | Verdict |
|---|---|
| A count for each chunk in the catalog | 27 billion counters, a write for each bundle whenever a file is recorded, and a migration of the first release's data |
| An index from bundles to their files | The same writes and migration. A bundle of a long run has thousands of files, so no step that reads them is bounded |
| Survey a snapshot, and refuse the swap if any file has named the bundle since | Simple, but a run that is still training names its old bundles at every push, and those are the ones to compact |
| **Survey a snapshot, and guard the swap by a mark on the chunks** | No new table or migration, and a push writes nothing more unless it names a retired chunk. It costs a survey a pass, and `dead_bytes` is an estimate |

A long file's terms lie in a bundle, where no command can see them. Reading every such list in every pass would still not let
`RecordFiles` check chunks. So the recipe has a bitmap for each bundle, and the leader reads each of the first release's lists once.
A file whose bitmaps would pass 8 MiB gets none. It keeps its bundles whole, and is refused if one is compacted already.

## When

Purged bytes could have had a flag that forces a rewrite. But deleting a repository or squashing a branch asks the same, and
daily retention would then rewrite every bundle of a run every day, with each old generation kept for a week. So there is one rule
for all dead chunks: a fifth of the bundle after one grace, or anything after two. A bundle whose chunks keep dying is rewritten
every 7 to 14 days, and for 7 of those has two generations. For 12 TB of checkpoints in use, that is at most 84 TB of traffic a
week, or 4% of the background budget of 600 hosts.

Reading only the live chunks would save a third of a byte or so for each byte freed. The job reads the whole bundle, as repair does.

## Small bundles

Coding small bundles together would save [0.01% of the hosts' space a year](earlier-figures.md#small-files), even if every training run pushed a
small file every 10 minutes. Their rows matter more: they would add a fifth to the catalog's 9 GB and to each host's listing, unless old commits are
squashed. Coding them together would remove only the files, at the price of a second kind of generation for repair and cleanup. Nothing was built for it.

## In the fault runs that end in a restore

Those runs had a grace of a day, so that their backup would last, and compacted nothing. One setting times both, and a chunk that is retired after a backup
falls due only when that backup has expired. So a backup outlasts such a compaction only while no newer one succeeds.

| Option | Verdict |
|---|---|
| A grace of some minutes | Nothing compacts until it has passed, and the restore must come before it passes again. |
| Move the clocks | It also ends the tokens and uploads under way. |
| Have hosts refuse new backups | A simulated fault ends with its process, and storms restart every process. |
| **A pass that takes no backup, on a route that only the cluster's key opens** | Built. The runs now have the others' grace of a second. |

One run compacted 18 bundles before its backup and 47 after. One file is halved after the backup, so the restore always needs a generation that has been replaced.
The first run showed that a restored catalog lists retired bundles whose shards are gone, as degraded, until its first pass.
The run at first called `gc` to get past that, which a reading of the test caught. A pass is now due at once after a restore.

## What failed

- Checking chunks in a commit with a read of its own made the largest commit too large. It now uses the bundle's row that it reads anyway.
- The planted bug, in which a manifest does not save retired chunks, twice went unseen for about seven minutes. The late manifests
  first came at random times. They then came at the right time, but named a small bundle of their own, which cleanup had deleted.
  They now name only old chunks, and wait for the pass that compacts.

## Left as it is

- If control nodes start from disks that are older than the grace, they may list generations that compaction has deleted, and lack the new keys.
  A backup has those, and [stays until the operator gives it up](two-histories.md#a-backup-of-the-other-history). Swapping its generation in was rejected: it lacks chunks that the older catalog's files may have.
- A failed compaction waits for the next pass, and so do those that a leader had not started when it lost its place.
