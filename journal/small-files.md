# 2,000 small files

The client makes seven commits in turn, and for each it waits for the last bundle, the manifest and the commit. Anything that
the hub adds to those is paid seven times. The push had gone from 1.39 times the yardstick at the first release to 1.55.

| Cause | Seconds of a push | Change |
|---|---|---|
| Recording 256 files, and committing them, each ran out of the leader's small allowance. Each went through the log twice, and every replica undid the first try | about 0.25, with the next row | A command with a long list starts at the medium allowance |
| Each file's rows were looked up one after another | | They are prefetched, 256 files at a time |
| The wait for placement took its 2% at each commit, about 25 ms, in which no bundle can be placed | 0.17 | A wait of under 150 ms is skipped |
| A control node's heap is 10 MB, so the collector ran 31 times in the push | a quarter of the control nodes' processor time | A ballast |

The seconds are from a busy machine. On a quiet one the ratio fell to 1.43, which has not caught up with the release.

Prepared commits were not a cause, since they start at 64 MiB. Nor were top-ups, which take 1 ms beside the SHA-256 check.

## What is left

Sums over one push on a quiet machine, which is about 1.3 s longer than the yardstick's:

| | Seconds |
|---|---|
| From each of 16 bundles' last byte to its answer; about half of these are awaited | 0.42 |
| SHA-256, some of it waiting for the last bundle to enter a new cache | 0.22 |
| Recording the files | 0.19 |
| Commits | 0.23 |
| 2,000 dedup queries, each a call to the leader, eight at a time | 0.2 |

The goal allows 0.75 s. No one item is enough, and each comes before the next because of a promise: three copies, then the SHA-256, then the commit.
