# The catalog at full size

## Problem

`bench/catalog` showed a 140 GB commit (2,200 bundles) holding the apply loop for 162 ms on a catalog
of only 630,000 bundles. The goal is 100 ms. Profiles put two thirds of the time in point reads.

## What was tried

Times are for the commit's step alone, three runs in turn, on a busy machine.

| Change | Catalog | Before | After |
|---|---|---|---|
| Keep the rows that a command has read. A commit read each bundle's row three times, once for the undo log. | 630,000 | 135 to 152 ms | 105 to 109 ms |
| Read a file's rows on eight goroutines | 27 million | 148 to 159 ms | 108 to 124 ms |
| Sort those keys, and skip the idle marks of referenced bundles | 27 million | 108 to 124 ms | 95 to 106 ms |

The last two together took recording the files from 184 to 188 ms down to 74 to 99 ms. On an idle machine
with five real nodes and 2.7 million bundles (72c84e6 against b615715), the commit's median went from
108, 114 and 119 ms to 80, 94 and 88 ms.

Resetting the batch instead of keeping an undo log would save more reads. It was not tried, because the
catalog's simulation runs many commands on one batch.

## Wrong guesses

- Eight readers did not give eight times. The reads are cheap block-cache misses, and an iterator's seek
  visits every level where a `Get` stops at the first hit. The first try, on the small catalog with a load
  average of 157, gained only a tenth and was nearly dropped.
- Loading took about 0.5 ms of CPU a bundle, four hours for one state machine. Hence 300 machines and a merge.

## A restore, cleanup and outages at full size

The benchmark's hosts held no bytes, so a backup and a restore had never been run at size. They now keep the shards of
backups, 50 ms away at 12.5 MB/s, and a restored catalog is compared row by row with a follower's from when the backup
began. The backup and the restore themselves needed no change. What follows a restore did. The times below that
compare two builds are single runs on a busy machine.

**The census counted an outage that was over.** While no host is verified or in reach, it reads every row, and then
rests for as long again. With 360,000 bundles the status was wrong for 11.5 s after a restore, which projects to 14 minutes
at full size, with no repair planned. It now starts again once half of those hosts are back: 1.5 s at full size.
Starting again at any change would never finish a census that has to walk, as some host restarts every couple of minutes.

**Inventories unseated the leader.** Cleanup and repair since a backup make most buckets differ on most hosts. 256 inventories
then read all their rows at once, which is the catalog 30 times. The `scatter` event takes one shard from each bucket of each host:

| 360,000 bundles, four cores a node | All hosts verified | Elections | Slowest empty command |
|---|---|---|---|
| Before | 75 s | 6 | 5.9 s |
| Half of the cores, and only the rows that differ | 11.5 s | 0 | 0.29 s |

Each election starts the index and the inventories again, so a full catalog might never have finished. Fewer inventories at once
would let slow hosts hold up the others, so the limit is on reading rows and decoding listings. Finer digests
would not help, since deleting 1% at random touches every part. At full size the event is still slow: it was stopped after
125 s, with no command slower than 0.65 s.

**The survey was quadratic.** It kept a fixed 17 million runs, and read the catalog once for each window. Spilling to disk would
keep its memory fixed, but the leader's index grows with the catalog anyway, so it may now take 24 bytes a bundle. With that, and
no lookup of each generation among the superseded, the survey went from 232 to 140 s of CPU, and counting freeable space from
9 minutes to 3. The earlier figures are from a busy machine.

**The leader's 8.5 GB was the collector,** which fills the heap up to its limit, and the limit was all of `--memory`. It is now seven
eighths, and the peak 7.4 to 7.6 GB.

### Wrong guesses

- Two cleanup passes were unfinished after 27 minutes "in the inventories". The stand-in hosts ignored deletes, so every
  inventory found 8 million strays again. With hosts that obey, the passes take 13 minutes.
- The commit's step seemed slow because a new leader was building its index. It is slow after all five nodes have started, when each
  commit first asks the hosts for its pieces. After an ordinary failover its median is 6 ms.
- Two commits once waited 158 s, through 15 failovers. A stand-in had answered a later page of a listing from the wrong place.

## What is left

The commit's cost follows the size of the files, not of the change. Counting references per repository
and bundle would not help, as the durability check reads every bundle too. That check could move to a
confirmed read before the step, if the step could tell cheaply that no piece had stopped counting since.

Cleanup checks each of a deleted bundle's 30 shards against the catalog by itself, though the answer is the same for all.
That was two thirds of the leader's CPU while a pass deleted.

Hosts have since got [an index and digests](index-by-host.md).
