# A week of steps in the catalog

The larger lab makes and expires 110 million patched bundles a week, and each stays for the grace. We loaded a twentieth of that: 5.2 million, nearly all expired, and 610,000 plain bundles and packs.

    go run ./bench/catalog load --dir DIR --repos 60 --runs 24 --steps 100 --expired
    go run ./bench/catalog run  --dir DIR --repos 60 --runs 24 --steps 100 --events census,steady,kill,census,backup

These are single runs on 32 AMD EPYC threads and tmpfs, with another cluster beside them. The last column is **projected** in proportion, and leaves out the lab's 27 million other bundles.

| What | Measured | At 110 million |
|---|---|---|
| The commit step of 140 GB: the slowest of 29; of 14 during elections | 10 ms; 18 ms | |
| Preparing that commit, median | 0.4 s | |
| The first census after all five nodes start | 3.7 s | 80 s |
| The catalog's files | 1.8 GB | 38 GB |
| A backup | 42 s | 15 minutes |
| Planning compaction, after the change below | 76 s, in 0.8 GB | 27 minutes |
| A node's peak memory, with no cleanup pass | 4.9 GB | not known, since the collector fills the heap |

## What grows with the count

Repair's index sees only bases and packs. The plan of compaction sees every patched bundle, and by reading it cost each about seven scattered reads and five runs in memory.
It now reads the bundles' rows once in order, plans only for the patched bundles that are wanted, drops most runs of the others, and joins the runs of a base's dependants as they come.
The run of the old plan failed to open the catalog, so the gain was not measured.

Cleanup is what breaks next. With 770,000 patched bundles all due to expire, and steps going on, the first pass was **unfinished** after 126 s.
Expiry had taken 44 s of the loop that applies commands, mostly in point reads, which are now made ahead and side by side. The slowest of 37 commit steps meanwhile took 37 ms. No deleting pass was timed.

Each patched bundle uses up a generation number, so the index's buckets, and the hosts' folders, get sparse. A week adds about 2,000 of each.
