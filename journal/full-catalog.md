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

## What is left

The commit's cost follows the size of the files, not of the change. Counting references per repository
and bundle would not help, as the durability check reads every bundle too. That check could move to a
confirmed read before the step, if the step could tell cheaply that no piece had stopped counting since.

Hosts have since got [an index and digests](index-by-host.md).
