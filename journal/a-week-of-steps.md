# A week of steps in the catalog

The larger lab makes and expires 110 million patched bundles a week, and each stays for the grace. We loaded a twentieth of that: 5.2 million, nearly all expired, and 610,000 plain bundles and packs.

    go run ./bench/catalog load --dir DIR --repos 60 --runs 24 --steps 100 --expired
    go run ./bench/catalog run  --dir DIR --repos 60 --runs 24 --steps 100 --events census,steady,kill,census,backup

These are single runs on 32 AMD EPYC threads and tmpfs, with another cluster beside them. The last column is **projected** in proportion, and leaves out the lab's 27 million other bundles.

| What | Measured | At 110 million |
|---|---|---|
| The commit step of 140 GB: the slowest of 29; of 14 during elections | 10 ms; 18 ms | |
| Preparing that commit, median | 0.4 s | |
| The first census after all five nodes start | 3.7 s | 80 s, which was wrong: see below |
| The catalog's files | 1.8 GB | 38 GB |
| A backup | 42 s | 15 minutes |
| Planning compaction, after the change below | 76 s, in 0.8 GB | 27 minutes |
| A node's peak memory, with no cleanup pass | 4.9 GB | not known, since the collector fills the heap |

## What grows with the count

Repair's index sees only bases and packs. The plan of compaction sees every patched bundle, and by reading it cost each about seven scattered reads and five runs in memory.
It now reads the bundles' rows once in order, plans only for the patched bundles that are wanted, drops most runs of the others, and joins the runs of a base's dependants as they come.
The run of the old plan failed to open the catalog, so the gain was not measured.

Cleanup is what breaks next. With 770,000 patched bundles all due to expire, and steps going on, the first pass was **unfinished** after 126 s.
Expiry had taken 44 s of the loop that applies commands, mostly in point reads, which are now made ahead and side by side. The slowest of 37 commit steps meanwhile took 37 ms.

Each patched bundle uses up a generation number, so the index's buckets, and the hosts' folders, get sparse. A week adds about 2,000 of each.

The figures below are single runs in which five control nodes and the 600 stand-in hosts shared four cores of a busy machine. Steps went on at the lab's pace.

## Cleanup keeps up

    go run ./bench/catalog load --dir DIR --repos 10 --runs 4 --steps 90
    go run ./bench/catalog run  --dir DIR --repos 10 --runs 4 --steps 90 --events census,cleanup,backup --slower 6 --memory 2GiB

Of 777,000 patched bundles, the first pass expired and retired 751,000 in 116 s, and the second deleted them in 454 s. That is 1,300 a second, and the lab makes 182.
So a day's steps are **projected** to take 3.3 hours. That leaves out reads from a cold disk, and that each pass looks again at every bundle that is still in its grace.

The leader took 530 s of CPU: 154 in the loop that applies commands, 70 reading ahead, 55 in Pebble's compactions and 15 planning. No node took more than 1.1 GB.
The commit step of 140 GB took 34 ms at the median, and the slowest of 47 took 160 ms, which **misses** the goal of 50 ms. It was not run again on an idle machine.

A backup now places four segments at once. The 0.13 GB that were left took 1.5 s, which is too little to show what that gains.

## The census of a whole week

The index sees only bases and packs, so their 9 million rows can stand for a week. This leaves out the marks of carriers, and the lab's 27 million other bundles.

    go run ./bench/catalog load --dir DIR --repos 10 --bare 9000000 --apart 13
    go run ./bench/catalog run  --dir DIR --repos 10 --bare 9000000 --apart 13 --events census,elect --slower 6 --memory 4GiB

| Each adds to the one above | CPU to build the index | CPU for the hosts' digests | The first census |
|---|---|---|---|
| No change, in 3 GiB | 37 s | 5.3 s | Unfinished after 32 s |
| Shards are gathered in reused lists, in 3 GiB | 32 s | 5.1 s | Unfinished after 29 s |
| One lock for all the digests of a call, in 4 GiB | 33 s | 1.7 s | 31 s |

In the last run an election then took 1 s and its census 24 s, against a goal of 30 s. The peak memory was 3.5 GB.

The first two runs ended with a refused upload. The second one's log shows that healthy hosts had been declared lost, which the benchmark does after 5 s and a hub after an hour.
That began once the index was built, when 600 inventories each locked it for each of 1,800 buckets. We take that for the cause, but the last run also had more memory.
