# Where the time goes

The main job is one step of a training run: 140 GB with 2% of the weights changed, from the ranks' files until the servers have checked theirs.
Each section is one run at full size. [`bench scale`](../bench/README.md#where-the-time-goes) prints these tables.

## `2b018913`, on 101 machines

**A step took 14 to 27 s, and the hardware needs 2.7 s.** The machines mostly waited, so the remedy lies in how they coordinate. A model made this run, with scripts that `bench scale` has since replaced.

One machine cannot hold such a step. The run was to say which phase is furthest from its limit, what the machines wait for, what a paused, slow or dead node costs, and how long 2,500 followers take.

### Method

| Machines | Cores | Each ran |
|---|---|---|
| 20 | 8 | A rank, with two files of 3.5 GB on tmpfs. It called one gateway |
| 20 | 8 | A server, 20, 40 or 80 ms away. It took **one rank's 7 GB**, since no machine could hold more |
| 20 | 8 | A stager, with 21 GB of tmpfs and `--memory 8GiB` |
| 6 | 8 | A gateway |
| 5 | 4 | A control node |
| 30 | 2 | 20 hosts, at 50 ms and 12.5 MB/s. One of the 600 restarted every 1.5 s, and 5% were slow during steps |

They were virtual EPYCs beside other tenants, with TLS on every hop. Their links were tunnels that used their own cores. Eight streams between two machines carried 0.27 GB/s within the hub, and 0.14 GB/s to the farthest site.
The weights were generated, and a step began every 50 or 60 s. Servers hashed their files again 6 s after each switch, and in the crowd every tenth did. All 7,706 files were the trainer's, though one server had by then taken the next step.
The run used 608 cores for 26 minutes.

### The limit

On one server, `bench roofline` gave these CPU s/GB: SHA-256 0.58, or 0.20 for many files at once; BLAKE3 0.18; cutting chunks 0.18; coding a patch 0.28; applying one 0.17. Eight virtual cores may be four real ones, so the limit errs low.

| Phase | Seconds | What binds | What fits in that time |
|---|---|---|---|
| Push | 2.0 | One SHA-256 over a file of 3.5 GB | A rank's cores 1.1 s, a stager's 1.2 s, a rank's link 0.3 s |
| Commit | 0.1 | An allowance for a few round trips and syncs | |
| Pull | 0.6 | Two round trips of 80 ms, and 63 MB over the farthest link | A server's cores 0.4 s |
| **Step** | **2.7** | | |

### The phases

Seconds from the start until half of the machines, 90% and the last had finished. No push or pull failed. Steps 5 to 7 leave out one server, which was paused so that it missed a step.

| Step | Ranks have read | Bundles are stored | Commit | Servers have switched | Over the limit | Fault |
|---|---|---|---|---|---|---|
| 1 | 4.0, 5.0, 6.0 | 5.6, 5.8, 6.1 | 6.9 | 9.8, 11.4, **13.7** | 5.1 | |
| 2 | 5.2, 6.7, 7.9 | 7.2, 7.9, 8.1 | 9.0 | 11.7, 12.9, **13.6** | 5.0 | |
| 3 | 5.7, 7.0, 8.6 | 8.2, 8.9, 9.0 | 10.0 | 12.7, 14.0, **14.4** | 5.3 | |
| 4 | 7.5, 9.1, 10.3 | 20.5, 21.7, 21.7 | 22.6 | 25.4, 26.6, **26.9** | 10.0 | |
| 5 | 7.4, 8.8, 10.5 | 11.4, 13.1, 13.4 | 15.1 | 18.3, 19.7, **20.6** | 7.6 | |
| 6 | 8.5, 10.8, 11.0 | 11.9, 14.5, 14.6 | 15.9 | 19.9, 22.4, **24.1** | 8.9 | |
| 7 | 8.5, 10.9, 13.3 | 12.0, 13.1, 13.7 | 17.4 | 21.5, 23.2, **26.2** | 9.7 | A stager is paused for 40 s |
| 8 | 9.2, 10.5, 10.9 | 18.2, 20.8, 20.9 | 22.5 | 25.4, 26.7, **26.8** | 9.9 | |
| 9 | 8.1, 9.0, 9.6 | 11.3, 12.5, 12.6 | 14.6 | 18.2, 19.5, **19.9** | 7.4 | A stager dies for good |
| 10 | 7.1, 9.4, 10.2 | 13.7, 18.7, 19.4 | 20.4 | 22.9, 24.5, **24.6** | 9.1 | |
| 11 | 7.0, 8.7, 9.1 | 14.7, 16.3, 16.4 | 17.1 | 19.9, 21.1, **21.4** | 7.9 | Busy loops share a stager's cores |
| 12 | 9.6, 11.5, 12.6 | 16.3, 19.0, 19.1 | 19.9 | 22.7, 24.1, **24.5** | 9.1 | The leader is killed |

The calm steps vary so much that no fault stands out.

**Single requests.** In steps 1 to 6 a bundle's request took 2.2 s on average, and had about 0.2 s of work. Of 12,720, 83% took over 1 s and 5% over 4 s, so the slowest 1% took over 4 s. Eight took over 16 s.

### What the machines did

Medians of steps 1 to 6, until 90% of the ranks had stored their bundles. For servers they run from the commit until 90% had switched. Computing includes the kernel and the tunnels.

| Role | Computing | Idle | Taken by other tenants | On disk | Link, MB/s | What it waited for |
|---|---|---|---|---|---|---|
| Ranks | 17% | 78% | 6% | 0 | 7 | Answers. The code allows each 32 bundles at a time |
| Gateways | 21% | 64% | 14% | 0 | 66 | Stagers. In goroutine samples, 23 to 39 bundles on each also waited for request memory |
| Stagers | 34% | 58% | 8% | 0 | 71 | Pieces from other nodes, the leader, and the timer that fills a pack |
| The leader | **73%** | 16% | 4% | 1% | 13 | A quarter of one profile was `FindFiles`, which is asked for each bundle |
| Hosts' machines | 25% | 65% | 8% | 1% | 19 | |
| Servers | 18% | 77% | 4% | 0 | 15 | Plans, for 0.5 to 1.4 s, and then pieces. The code allows 16 small ones at a time |

### Why the last were last

| Cause | Evidence |
|---|---|
| A slower machine | In steps 4, 8 and 10, other tenants took 50 to 60% of one stager's CPU. In step 4 it had 200 goroutines queued while most of the other 19 were idle, and nearly every rank waited for it |
| More work | Stagers took 2.3 CPU s/GB in step 1, and 4.4 to 4.6 in steps 6 and 12. For a patch of 1.35 GB they sent 8.6 GB, and then 24 and 29 GB. Ten steps made about 7,000 packs, so three bundles each |
| Distance | The median pull took 2.6 s at 20 ms, and 4.2 s at 80 ms |

### Other loads

| Load | Took | Limit | Why |
|---|---|---|---|
| A server that has missed one step | **99 s,** against 3 s | About 1 s | Gateways rebuilt both versions to code a patch of 98 MB. Half of that overlapped step 7 |
| A patch of 1.4 GB to 39 servers in four sites | **34 and 43 s** | 5 s | Gateways keep no bundle's patch of over 4 MiB, and coded it again for 310 CPU s. A cold pull of all 7 GB took no longer |
| The first version | 110 s | 30 to 45 s | Each gateway sent all three copies, at up to 0.67 GB/s |
| Its first pull: half, 90%, the last | 122, 143, 148 s | 42 s | Nearly every byte passed through two gateways |
| A step of 64 MB to 2,520 followers | 1.9 to 4.9 s | | A follower's own pull took 1.0 s, and the slowest 1% over 1.8 s. The hub sent 19 MB, and peers 1.4 GB |

Not measured: 1 TB, many runs at once, servers that take all 140 GB, states beside steps, and real disks under stagers.

## `4bdb4273`, on 101 machines

**A calm step took 11.9 to 15.7 s, with a median of 14.0, and the hardware needs 3.1 s.** That is 4.6 times the limit, and the worst of twelve, with a slow stager, took 7.7 times.
Steps no longer grow slower as a run goes on, and a server that has missed one takes 2.7 s in place of 99. The first steps are no quicker than they were. The machines now wait for the slowest of their kind.

The question was what a step takes after [the stagers' repairs](a-stagers-backlog.md), [receipts](receipts.md), [the feed](the-feed.md) and [steps without recipes](a-step-without-recipes.md), and which phase is then furthest from its limit.
This is one run of `bench scale --preset full --steps 12 --faults 5:missed,8:paused,10:slow,12:dead`, in the layout above, for 19 minutes. All 518 files that servers hashed were the trainer's.

**The two runs had different machines and tenants,** and steps here began about 35 s apart. So only the counts compare exactly. The limit is counted as above, from this run's floors:
2.13 s for one SHA-256 over a file, 0.1 s for the commit, and 0.84 s for two round trips and the servers' cores. It leaves out stolen time and the gateways' links.

Seconds until half, 90% and the last had finished:

| Step | Fault | Ranks have read | Bundles are stored | Commit | Servers have switched | Over the limit | A bundle's request: typical, slowest 1% |
|---|---|---|---|---|---|---|---|
| 1 |  | 3.9, 8.0, 10.5 | 8.3, 8.5, 10.7 | 11.3 | 13.1, 13.9, **14.0** | 4.6 | 1.1, 5.0 |
| 2 |  | 3.5, 5.7, 9.5 | 7.0, 7.4, 9.6 | 10.1 | 11.7, 12.5, **13.3** | 4.3 | 0.8, 3.8 |
| 3 |  | 3.8, 6.4, 9.3 | 9.2, 9.6, 9.7 | 10.4 | 12.3, 14.1, **14.7** | 4.8 | 1.7, 5.1 |
| 4 |  | 4.0, 7.1, 9.2 | 9.3, 10.2, 10.2 | 10.9 | 12.8, 14.8, **15.7** | 5.1 | 1.5, 5.3 |
| 5 | A server is stopped | 3.9, 7.1, 8.5 | 10.2, 10.3, 10.3 | 10.9 | 13.4, 14.9, **15.2** | 5.0 | 1.1, 6.2 |
| 6 |  | 3.7, 7.5, 8.2 | 8.7, 9.1, 9.1 | 9.5 | 11.5, 13.0, **13.4** | 4.3 | 2.1, 5.1 |
| 7 |  | 3.5, 5.5, 6.5 | 8.8, 8.9, 8.9 | 9.2 | 10.8, 11.9, **12.9** | 4.2 | 1.5, 5.6 |
| 8 | A stager is paused | 3.7, 5.4, 7.0 | 15.2, 15.4, 15.4 | 16.2 | 17.8, 18.4, **19.4** | 6.3 | 2.8, 12.0 |
| 9 |  | 3.7, 5.8, 6.4 | 7.3, 8.0, 8.1 | 8.6 | 10.6, 11.0, **11.9** | 3.9 | 1.2, 4.0 |
| 10 | A stager has a third of its time | 3.8, 5.3, 5.5 | 16.3, 18.7, 18.7 | 19.4 | 21.4, 22.5, **23.6** | 7.7 | 2.2, 12.8 |
| 11 |  | 3.8, 6.4, 6.8 | 8.1, 11.0, 11.1 | 12.1 | 13.7, 14.2, **14.9** | 4.8 | 1.5, 4.7 |
| 12 | A stager dies | 3.8, 5.3, 6.9 | 15.0, 15.6, 15.6 | 16.3 | 17.8, 18.6, **19.7** | 6.4 | 3.0, 11.8 |

| Medians of the calm steps | `2b018913` | `4bdb4273` | Goal |
|---|---|---|---|
| A step, in steps 1 to 3; in later ones, s | 13.7; 24.6 | 14.0; 14.1 | 6.1 |
| With a slow, a paused and a dead stager, over calm | Within the spread | 1.7; 1.4; 1.4 | 1.3 |
| A server that has missed one step, over its usual pull | 33 | 1.5, in one try while the hub was idle | 1.5 |
| The stagers' CPU in the first step; later, s/GB | 2.3; 4.5 | 3.6; 4.7 | 2.6 |
| What stagers send, over the patch | 6 to 21 | 9 to 16 | 10 |
| Commands; other calls to the leader, for each GB | 55; 250, on a small cluster | 10; 76 | 5; 25 |
| Bundles in a pack | 3 | 7 | 12 |
| The first version; its first pull, s | 110; 148 | 248; 172 | |

Half of the ranks had sent the first version after 129 s. We did not find what held the others up.

### What the machines did

Means of the calm steps, until 90% had finished.

| | Computing | Taken by other tenants | Idle | Sent, MB/s | Waiting for |
|---|---|---|---|---|---|
| Ranks | 29% | 10% | 62% | 8 | 19 bundles' answers, of a window of 256. Most ranks had read everything in the first half of the push |
| Gateways, in the push | 11% | 15% | 74% | 26 | Stagers, with 61 bundles each. None waited for memory |
| Stagers | 45% | 12% | 44% | 68 | 11 bundles for a core, and 10 for their pack |
| The leader | 50% | 12% | 39% | 6 | Its disk was 7% busy. The profile is flat. A step had 5,900 `ListChanges`, 2,500 `GetGenerations` and 1,400 `GetLineage` |
| Gateways, in the pull | 25% | 21% | 54% | 84 | 18 pages of the feed, and 9 of chunk tables, for the recipes of followers that had switched already |
| Servers | 31% | 8% | 61% | 0 | Pieces. The last one had its plans after 0.2 to 0.3 s |

### Why the last were last

- **A slower rank.** The median rank read its 7 GB in 3.8 s, and the last in 6.4 to 10.5 s. In steps 1 to 3 that one had lost half of its CPU. A rank takes 3.0 CPU s/GB, twice its floor.
- **A slower stager.** The last had lost 12 to 46% of its CPU, and did no more work than the others. It had done 90% of that 0.6 to 2.3 s after the median, and nothing can take its bundles.
- **Busy stagers.** Even the median one needed 21 to 34 CPU s, which is 2.6 to 4.3 s of all its cores, and had spent 90% of that after 5.3 to 7.7 s. So moving work will not be enough.
- **A slower gateway.** Each server calls one, and by the raw samples its time followed that more than its distance, though the last was at the far site in 9 steps of 12. In step 7 the servers of one gateway had their pieces after 0.8 to 1.8 s, and those of another after 2.6 to 3.6 s.
  The second copy was asked for 12% of the feed's pages.

### What stands in the way

| Part of a calm step | Takes | Limit | Next |
|---|---|---|---|
| The median rank reads | 3.8 s | 2.1 | Less CPU: a quarter is copying both versions out of the page cache. Smaller files, which the Python package can choose |
| Until the last bundle is stored | 5.9 s more | 0 | Two or three holders. Fewer passes on stagers: coding against the intermediate after the commit, or keeping the latest version whole |
| The commit | 0.6 s | 0.1 | Fewer hops through a leader that is half busy |
| The pull | 3.7 s | 0.8 | Spread a server's pieces over gateways. Hold back recipes and the placing of packs until the fleet has switched. Then overlap with the push |

### Both releases on one quiet machine

The two runs above had different machines, so the releases also ran in turn on one with 32 cores and no AVX-512, three times each:
`bench scale --preset large --size 4GB --steps 6 --rest 2s --faults 4:missed`. A stager has 13 bundles there, and its three cores bind. The limit is 0.94 s.

| Median and range | `2b018913` | `1b77daf6` |
|---|---|---|
| A step, s | 2.76 (2.52-3.29) | 2.32 (2.17-2.47) |
| The slowest of six, s | 3.70 (3.70-5.04) | 2.75 (2.68-2.86) |
| Its push; its pull, s | 2.31; 0.53 | 2.08; 0.30 |
| A server that has missed one step, s; over its usual pull | 2.12; 4.0 | 0.79; 2.9 |
| The hub's CPU for that server, s/GB | 28.7 | 0.8 |
| Commands; other calls, for each GB | 32; 206 | 20; 88 |
| Bundles in a pack | 2.2 | 7.1 |
| CPU s/GB: ranks; stagers; gateways; control nodes | 3.45; 3.99; 0.66; 1.53 | **3.74**; 3.83; 0.35; 1.15 |
| The first version; its first pull, s | 5.3; 7.0 | 5.4; 6.9 |

So the first version and the first step's stagers are no slower than before, and the differences at full size were most likely the machines'. Ranks take 8% more CPU, probably for [cutting beside the reading](self-contained-bundles.md#cutting-beside-the-reading).

Smaller pushes ran in turn in the same way, by `bench stages --size 1GB --pushes trained,trained` and `bench step --fleets calm --steps 4 --no-rival`:

| Seconds, median and range | `2b018913` | `2180b7b9` |
|---|---|---|
| `hf upload` of 1 GB: new | 2.48 (2.15-3.79) | 2.34 (2.11-2.50) |
| The same, trained | 2.48 (2.34-2.63) | 2.43 (2.26-2.52) |
| A step of 32 MB to two servers | 0.40 (0.40-0.43) | 0.39 (0.35-0.40) |
| A step of 1 GB to four | 1.45 (1.40-1.74) | 1.20 (1.19-1.28) |

## `b5f7546c`, on 104 machines

**A calm step took 5.6 to 11.8 s, with a median of 7.4, and this hardware needs 3.8 s.** That is 2.0 times the limit. The worst of fourteen, in which a stager died, took 3.5 times, so the goal of 2 at p95 is missed.
The pull has all but gone, and a slow, paused or added stager costs nothing that shows. Steps now wait for the slowest rank, and sometimes for a top-up.

The question was what is left of a step after [chains](chains.md), [two holders](two-holders.md) and [the overlap](overlap.md). This is one run of
`bench scale --preset full --steps 14 --spare 3 --faults 5:missed,8:paused,10:slow,12:dead,14:added`, in the layout above with three spare stagers, for 17 minutes. All 598 files that servers hashed were the trainer's.

**These machines were slower than the last run's,** and at least some had no AVX-512. The limit is counted as before: 2.62 s for a stager's cores (one SHA-256 over a file needs 2.25), 0.1 s for the commit, and 1.05 s for the pull.
It still puts the pull after the push, though the pushes had `--early`. With only the pull's two round trips it would be 2.9 s, and the median step 2.6 times that. Against the last run's limit the median is 2.4.

Seconds until half, 90% and the last had finished. The second ratio has the slowest rank's and server's own floors, and only the time that other tenants left them.

| Step | Fault | Ranks have read | Bundles are stored | Commit | Servers have switched | Over the limit; over the slowest's | A bundle's request: typical, slowest 1% |
|---|---|---|---|---|---|---|---|
| 1 |  | 3.5, 4.1, 5.7 | 6.6, 6.7, 6.7 | 7.1 | 7.3, 7.4, **7.4** | 2.0; 1.6 | 0.9, 3.5 |
| 2 |  | 3.3, 4.0, 6.0 | 4.4, 4.7, 6.2 | 6.5 | 6.7, 6.7, **6.8** | 1.8; 1.3 | 0.7, 2.1 |
| 3 |  | 3.4, 4.2, 4.4 | 4.7, 5.0, 5.0 | 5.3 | 5.5, 5.5, **5.6** | 1.5; 1.4 | 0.8, 2.0 |
| 4 |  | 3.4, 5.5, 9.3 | 5.0, 5.9, 9.7 | 11.5 | 11.7, 11.7, **11.8** | 3.1; 1.9 | 1.1, 2.4 |
| 5 | A server is stopped | 3.4, 5.5, 10.1 | 5.8, 6.2, 10.3 | 10.8 | 11.0, 11.1, **11.1** | 3.0; 1.7 | 1.5, 3.0 |
| 6 |  | 3.4, 5.6, 6.9 | 5.9, 6.2, 7.0 | 7.4 | 7.5, 7.6, **7.6** | 2.0; 1.4 | 1.4, 2.8 |
| 7 |  | 3.3, 4.3, 5.8 | 5.3, 5.5, 5.9 | 6.2 | 6.4, 6.5, **6.5** | 1.7; 1.6 | 1.4, 2.7 |
| 8 | A stager is paused | 3.4, 4.7, 5.9 | 5.3, 5.7, 6.0 | 6.3 | 6.5, 6.6, **6.7** | 1.8; 1.6 | 1.2, 2.5 |
| 9 |  | 3.3, 4.3, 5.6 | 6.1, 6.2, 6.6 | 7.0 | 7.5, 7.5, **7.5** | 2.0; 1.7 | 1.3, 3.0 |
| 10 | A stager has a third of its time | 3.5, 4.9, 6.7 | 5.8, 6.1, 6.9 | 7.3 | 7.6, 7.7, **7.7** | 2.1; 1.7 | 1.6, 3.4 |
| 11 |  | 3.3, 4.0, 6.0 | 6.3, 6.6, 6.6 | 7.0 | 7.3, 7.3, **7.4** | 2.0; 1.9 | 2.0, 4.4 |
| 12 | A stager dies | 3.5, 4.1, 8.8 | 6.8, 7.1, 9.0 | 12.9 | 13.2, 13.3, **13.3** | 3.5; 2.8 | 1.8, 3.8 |
| 13 |  | 3.3, 3.9, 5.9 | 5.6, 5.9, 6.1 | 6.5 | 6.7, 6.7, **6.8** | 1.8; 1.7 | 1.6, 3.5 |
| 14 | Three stagers have joined | 3.4, 3.9, 4.5 | 5.8, 6.1, 6.1 | 6.5 | 6.7, 6.7, **6.8** | 1.8; 1.7 | 1.6, 3.3 |

| Medians of the calm steps | `4bdb4273` | `b5f7546c` | Goal |
|---|---|---|---|
| A step, s; over its limit | 14.0; 4.6 | 7.4; 2.0 | 2 at p95 |
| With a slow, a paused and a dead stager, and with three added, over calm. One step each | 1.7; 1.4; 1.4; not run | 1.05; 0.9; **1.8**; 0.9 | 1.3 |
| From the commit to the last server, s | 3.7 | 0.29 | 2.1 |
| A server that has missed one step, s | 2.7 | 2.9, which is 14 times its pull with the overlap | 1.5 times |
| The stagers' CPU over its floor, with the work between steps: step 1; the median; step 13 | 2.1; 2.7; not run | **3.7**; 1.5; 1.8 | 1.5 |
| The same in s/GB, the median | 4.7 | 4.5, on slower cores and with the second holder's fills | |
| What stagers send, over the patch | 13 | **15** | 10 |
| Commands; other calls to the leader, for each GB | 10; 76 | 6; 59 | 5; 25 |
| Bundles in a pack | 7 | 12 | 12 |
| The first version; its first pull, s | 248; 172 | 178; 164 | |

### What the machines did

Means of the calm steps, until 90% had finished.

| | Computing | Taken by other tenants | Idle | Sent, MB/s | Waiting for |
|---|---|---|---|---|---|
| Ranks | 49% | 4% | 47% | 12 | Each file's one SHA-256, and then 24 bundles' answers |
| Gateways, in the push | 27% | 6% | 67% | 77 | Stagers, with 77 bundles each |
| Stagers | 61% | 5% | 34% | 79 | 12 bundles for a core, and 15 for their pack |
| The leader | 53% | 3% | 44% | 7 | Its disk was 4% busy. A step had 3,500 `ListChanges`, 2,900 `GetGenerations` and 1,700 `GetLineage` |
| Servers, after the commit | 2% | 1% | 96% | 0 | Two round trips. They had their pieces already |

### Why the last were last

- **A slower rank,** in nine steps of fourteen. The median one read its 7 GB in 3.4 s. One that lost 54 to 57% of its CPU took 9.3 and 10.1 s, and another needed 35 CPU s where the median needed 22. Its files are on no other machine, so that work cannot move.
  The last bundle was then stored 0.1 to 0.3 s after that rank had read.
- **Busy stagers,** in the others. The median one took 20 to 30 CPU s in the push, so the median rank had its last answer 1 to 3 s after it had read. A fifth of the bundles began from their base and not from memory, of which step 1 is half. Six in a hundred were coded twice.
- **A top-up at the commit,** in steps 4 and 12. It took 1.8 and 3.9 s from the last bundle, in place of 0.3 to 0.5. Both commits were tried twice, with calls of `DemandTopUps`. In step 12 a slow rank had also read for 8.8 s, so most of that step's 1.8 times may not be the dead stager's.

### What stands in the way

| Part of a calm step | Takes | Limit | Next |
|---|---|---|---|
| The median rank reads | 3.4 s | 2.3 | [Mapping its files and a thread for each SHA-256](self-contained-bundles.md#mapping-the-files) gain 14% together. Smaller files, as the Python package writes |
| Until the last bundle is stored | 3.2 s more | 0.3 | Mostly the slowest rank. For stagers: fewer repeats, and chains that end between steps |
| The commit | 0.4 s, or 2 to 4 s | 0.1 | Count the holders' copies, or top up before the last bundle |
| The pull | 0.3 s | 0.2 | |

### A quarter of the size

Runs of 35 GB, with the same share for each rank and stager, came first. With chains and the overlap but one holder (`ebe510f0`, 26 machines), calm steps took 4.3 to 6.5 s against a limit of 2.9, and a slow stager 6.6 s.
Those machines had AVX-512 and few other tenants, and no rank was slow. [Two holders](two-holders.md#what-separate-machines-showed) has the other two runs.

### Beside the release, on one quiet machine

The two ran in turn on 32 cores with no AVX-512, three times each: `bench scale --preset large --size 4GB --steps 6 --rest 2s --faults 3:slow,5:missed`, `bench step --fleets calm --steps 4` and `bench stages --size 1GB --pushes trained,trained`.

| Median and range | `2b018913` | `1fe02a72` |
|---|---|---|
| A step of 4 GB, s; the slowest of six | 2.72 (2.71-3.29); 7.03 (6.44-9.33) | 1.87 (1.78-2.03); 2.05 (1.98-2.52) |
| With a slow stager, over calm | 2.59 (1.96-3.43) | 1.11 (1.09-1.21) |
| A server that has missed one step, s | 2.37 (1.89-3.49) | 0.80 (0.80-0.90) |
| CPU s/GB: ranks; stagers | 3.52 (3.26-3.59); 4.09 (3.93-4.12) | **3.83** (3.54-3.96); 3.24 (2.84-3.58) |
| What stagers send, over the patch | 8.9 (8.8-9.1) | **12.2** (11.5-13.2) |
| A step of 1 GB to 16 servers, without `--early`, s; over the rival | 2.32 (2.01-2.47); 0.57 | 1.84 (1.63-1.95); 0.46 (0.40-0.48) |
| `hf upload` of 1 GB, s: new; trained | 2.20 (2.06-3.82); 2.20 (2.17-2.52) | 2.21 (2.12-3.56); 2.29 (2.11-2.42) |

`bench loop` ran once at each size on such a machine. The larger run lost 821 CPU s in 315 s to other tenants, so repeat it before you rely on it.

| From the trainer's tensors to the last live model, s | By files, on `2b018913` | A plain sparse delta | The Python package | Over those two |
|---|---|---|---|---|
| 270 MB | 0.96 | 1.10 | 0.53 | **0.55**; 0.48 |
| 2 GB | 3.65 | 6.57 | 3.89 | **1.07**; 0.59 |

### A patch of 1.4 GB

Is it pulled within twice the links' limit by servers that take all of it? Twelve servers in three sites took four steps of 7 GB with 72% changed, without `--early`, on 24 machines.
From the commit to the last server took 8.1 to 9.9 s, and the farthest link needs 6.8 s. `2b018913` took 34 to 43 s for 39 servers. A site took 1.16 copies.
The push took 7.4 to 11.5 s against a limit of 2.2, and the three stagers took 17 CPU s/GB. Nobody has tuned dense steps.

## `25ab63fb`, on 104 machines

**The median of eighteen steps took 6.5 s, and this hardware needs 3.1 s.** That is 2.1 times the limit. The worst took 3.5 times and the next 2.5, so the goal of 2 at p95 is still missed.
The push has become steady. What is left of the tail is one slow gateway, and one top-up.

The question was what a step takes with [restarts awaited](top-ups-and-steps.md), [chains ended between steps](ending-chains-between-steps.md), [fewer calls to the leader](the-leaders-load.md), [mapped files](reading-in-place.md) and [byte planes](byte-planes.md).
This is one run of `bench scale --preset full --steps 18 --spare 3 --faults 3:missed,6:paused,8:slow,10:dead,12:added,13-17:missed`, in the layout above, for 14 minutes. All 748 files that servers hashed were the trainer's.

**These machines were quicker than the last run's,** and only in one step was the last rank one that had lost about half of its CPU. So the seconds fell, and the ratios did not. The limit is counted as before: 2.12 s for one SHA-256 over a file, 0.1 s for the commit and 0.85 s for the pull.
With only the pull's two round trips it would be 2.4 s, and the median 2.7 times that.

| Step | Fault | Ranks have read | Bundles are stored | Commit | Servers have switched | Over the limit; over the slowest's | A bundle's request: typical, slowest 1% |
|---|---|---|---|---|---|---|---|
| 1 |  | 3.3, 4.3, 4.5 | 6.3, 6.5, 6.5 | 6.9 | 7.1, 7.2, **7.6** | 2.5; 1.7 | 1.1, 4.1 |
| 2 |  | 3.5, 3.8, 4.0 | 5.1, 5.2, 5.2 | 5.6 | 5.7, 5.8, **5.8** | 1.9; 1.4 | 0.9, 2.7 |
| 3 | A server is stopped | 3.5, 3.8, 3.9 | 5.1, 5.2, 5.2 | 5.6 | 5.8, 7.2, **7.7** | 2.5; 1.9 | 1.0, 2.6 |
| 4 |  | 3.5, 3.9, 4.3 | 5.3, 5.5, 5.5 | 10.2 | 10.5, 10.6, **10.7** | 3.5; 2.7 | 0.9, 2.5 |
| 5 |  | 3.4, 3.7, 3.7 | 4.3, 4.4, 4.5 | 4.9 | 5.1, 6.3, **6.9** | 2.2; 1.7 | 0.8, 1.8 |
| 6 | A stager is paused | 3.3, 3.9, 4.3 | 4.4, 4.8, 5.5 | 5.8 | 5.9, 6.6, **7.7** | 2.5; 1.5 | 0.9, 2.3 |
| 7 |  | 3.4, 3.6, 3.8 | 4.3, 4.5, 4.8 | 5.1 | 5.2, 5.3, **5.6** | 1.8; 1.4 | 0.8, 2.2 |
| 8 | A stager has a third of its time | 3.3, 3.7, 4.2 | 4.5, 4.6, 4.9 | 5.1 | 5.3, 5.4, **5.7** | 1.9; 1.5 | 0.8, 2.3 |
| 9 |  | 3.4, 3.8, 4.2 | 4.3, 4.5, 4.5 | 4.8 | 5.0, 5.1, **5.9** | 1.9; 1.3 | 0.8, 2.0 |
| 10 | A stager dies | 3.3, 3.8, 4.1 | 5.2, 5.2, 5.2 | 5.8 | 6.0, 6.0, **6.3** | 2.1; 1.6 | 1.0, 2.6 |
| 11 |  | 3.3, 3.8, 4.0 | 4.4, 4.7, 4.9 | 5.2 | 5.4, 5.5, **5.7** | 1.9; 1.4 | 0.9, 2.2 |
| 12 | Three stagers have joined | 3.5, 3.8, 4.7 | 4.7, 4.9, 5.3 | 5.7 | 5.9, 6.3, **7.2** | 2.3; 1.8 | 0.9, 2.5 |
| 13 | A server is stopped | 3.6, 3.8, 4.7 | 4.9, 5.1, 5.2 | 5.5 | 5.7, 6.0, **6.6** | 2.2; 1.7 | 1.1, 2.5 |
| 14 | A server is stopped | 3.4, 3.6, 4.2 | 4.1, 4.4, 4.8 | 5.1 | 5.2, 5.3, **5.3** | 1.7; 1.4 | 0.8, 1.7 |
| 15 | A server is stopped | 3.4, 3.8, 5.7 | 4.5, 4.9, 6.0 | 6.4 | 6.6, 6.7, **6.7** | 2.2; 1.1 | 0.9, 2.1 |
| 16 | A server is stopped | 3.5, 3.8, 3.8 | 4.3, 4.5, 4.5 | 4.9 | 5.1, 5.8, **6.3** | 2.1; 1.4 | 0.8, 1.7 |
| 17 | A server is stopped | 3.6, 4.1, 4.8 | 5.3, 5.4, 5.5 | 5.7 | 5.9, 6.3, **6.3** | 2.0; 1.3 | 0.8, 2.5 |
| 18 |  | 3.6, 3.9, 4.5 | 5.6, 6.0, 6.2 | 6.5 | 6.7, 6.8, **6.9** | 2.2; 1.6 | 0.9, 3.3 |

| Medians of the steps without a stager's fault | `2b018913` | `b5f7546c` | `25ab63fb` | Goal |
|---|---|---|---|---|
| A step, s; over its limit | 14 to 27; 5 to 10 | 7.4; 2.0 | 6.3; 2.1 | |
| The worst step of all, over the limit | 10 | 3.5 | **3.5** | 2 |
| With a slow, a paused and a dead stager, and with three added, over calm. One step each | | 1.05; 0.9; 1.8; 0.9 | 0.9; 1.2; 1.0; 1.1 | 1.3 |
| From the commit to the last server, s | 4 to 9 | 0.29 | 0.51 | 1.7 |
| A server that has missed one step; five, s | 99 | 2.9 | **4.4; 6.2** | 1.5 and 3 times a usual pull |
| Ranks' CPU, s/GB | | 3.1 | 2.5 | |
| The stagers' CPU over its floor, with the work between steps: step 1; the median | 1.6; 3.3 | 3.7; 1.5 | **4.0; 2.1** | 1.5 |
| The same in s/GB, the median | 4.5 | 4.5 | 4.2 | |
| What stagers send, over the patch | 6 to 21 | 15 | **20** | 10 |
| Commands; other calls to the leader, for each GB | 55; 250 | 6; 59 | **7;** 23 | 5; 25 |
| Bundles in a pack | 3 | 12 | **10** | 12 |
| The first version; its first pull, s | 110; 148 | 178; 164 | **157; 124** | 61; 61 |

Ending chains between steps stores those bundles twice, in more packs. We take that for most of the rise in the stagers' bytes, though one machine had shown only 5%.

### What the machines did

Means of the calm steps, until 90% had finished.

| | Computing | Taken by other tenants | Idle | Sent, MB/s | Waiting for |
|---|---|---|---|---|---|
| Ranks | 44% | 5% | 51% | 14 | Each file's one SHA-256, and 21 bundles' answers |
| Gateways, in the push | 29% | 12% | 59% | 91 | Stagers, with 66 bundles each |
| Stagers | 51% | 10% | 39% | 83 | 15 bundles for their pack, and 4 for a core |
| The leader | 48% | 4% | 48% | 7 | Its disk was 4% busy. A step had 1,800 `ListChanges`, 690 `GetLineage` and 630 `GetGenerations` |
| Servers, after the commit | 5% | 2% | 93% | 0 | Two round trips, and early pieces that were still on their way |

### Why the last were last

- **A slower gateway.** In seven steps the last server came over a second after the commit. In six of them it was one of the four that call the same gateway, which lost 36% of its CPU in the step that we looked at.
  The benchmark gives each client one gateway's address, so none could [go round it](../docs/pull.md#patches). The server that missed steps was among those four. It got nothing for 0.8 s, and then 60 to 100 MB/s over a link of 250.
- **A top-up at the commit,** in step 4 alone: 4.7 s, with three tries of the commit. The wait for a restarting host did not cover it, and we do not know whether that host was down for longer, or only slow to answer.
- **The stagers,** in most steps. The last bundle was stored 1.0 s after the last rank had read. A fifth of the bundles began from their base, of which step 1 is over a third.
- **The first version followed the gateways too.** Ranks of the quickest had stored it after 70 to 76 s. Those of three that lost 33 to 55% of their CPU took 110 to 156 s. Most stagers sent 0.2 to 0.33 GB/s, of links that carry 0.38.
  Servers of five gateways had their first pull after 65 to 84 s, and those of the sixth after 110 to 124.

### What stands in the way

| Part of the median step | Takes | Limit | Next |
|---|---|---|---|
| The median rank reads | 3.4 s | 2.1 | Eight virtual cores are about four real ones, and a rank takes 2.5 CPU s/GB. Mapping gains a quarter on ext4, and nothing on the benchmark's tmpfs |
| Until the last rank has read | 0.8 s more | 0 | Slower machines, whose files are nowhere else |
| Until the last bundle is stored | 1.0 s more | 0.3 | A pack's wait and its three copies. Memory for every stager's share |
| The commit | 0.35 s, once 4.7 | 0.1 | A spare shard or two for live bases, so that one host's absence needs no top-up |
| The pull | 0.5 s, or 1 to 2 | 0.2 | Spread each client's requests over the gateways, in the benchmark as in a real hub |

### Forty steps at a quarter of the size

This is `cbb6ab43` on 29 machines with no AVX-512: five ranks, five stagers and 35 GB, so each had the same share as above. The limit was 3.8 s, and all 398 files that were hashed were right.

| | Step 3 | Step 30 | Step 40 | Median |
|---|---|---|---|---|
| The step, s | 4.4 | 4.6 | 3.9 | 4.4 |
| The stagers' CPU over its floor | 1.1 | 1.35 | 1.2 | 1.3 |
| What they send, over the patch | 12 | 16 | 13 | 15 |

A run does not grow slower, and no wave of new bases showed by step 40. The four slowest steps took 6.5 to 7.8 s, and in each one rank had read for 5.5 to 7.1 s. A server that had missed one step took 2.7 s, and five 5.0 s.

The commit came after 4.1 s, against 5.5 s at full size on quicker machines. So four times the size, ranks and stagers costs at least 1.3 times, where the goal is 1.2.
**Projected** from those two, 1 TB on seven times the machines commits after about 8 s, if each fourfold costs the same. But that is 125 GB/s, which is near [where its one loop binds](the-leaders-load.md#where-one-leader-binds).
On the same 20 ranks and stagers, their cores need seven times as long, or about 40 s.

### Beside the release again

The two ran in turn on 32 cores with no AVX-512, three times each, with the commands of the last comparison and `--pulls`.

| Median and range | `2b018913` | `aae9f38e` |
|---|---|---|
| A step of 4 GB, s; the slowest of six | 3.06 (2.61-3.59); 6.36 (5.93-7.82) | 1.61 (1.61-1.67); 1.98 (1.87-2.00) |
| With a slow stager, over calm | 2.08 (1.65-2.99) | 1.20 (1.17-1.23) |
| A server that has missed one step, s | 2.13 (2.02-2.19) | 0.57 (0.53-0.71) |
| The first version; its first pull, s | 5.36 (5.05-9.75); 6.89 (6.87-6.92) | 4.86 (4.78-4.89); 5.49 (5.48-5.50) |
| CPU s/GB: ranks; stagers; gateways; control nodes | 3.53; 4.11; 0.69; 1.67 | 3.26; 3.06; 0.35; 0.90 |
| What stagers send, over the patch | 8.6 (8.6-9.1) | **11.2** (10.2-11.7) |
| A step of 1 GB to 16 servers, s; over the rival | 2.17 (1.96-2.44); 0.53 | 1.80 (1.73-1.87); 0.45 |
| 4 GB to one server, in one pair, s; over the rival | 3.67; 1.27 | 1.88; 0.61 |
| `hf upload` of 1 GB, s: new; trained | 2.29 (2.24-2.64); 2.38 (2.22-2.41) | 2.29 (2.21-2.30); 2.39 (2.33-2.48) |
| A cold `hf download` of the trained version, s | 2.73 (2.66-2.82) | 2.81 (2.71-2.89) |
| A cold `granary pull` of it, with no cap on the link, s | 3.20 (3.14-3.28) | **3.45** (3.44-3.46) |

That last pull is probably slower because [the gateway codes it](byte-planes.md#coding-at-a-pull), which saves a third of its bytes. These files came by `hf upload`, so the downloads do not show what stored byte planes cost.

## The same faults on one machine

A stager had 106 bundles in that run, and `bench step` gives it 3. The first plan was to give each 100 on one machine, by cutting 1 GB into 400 files.
That failed: a rank puts files of under 32 MiB into shared bundles, so there were 16 as before. With files of 34 MB, four stagers need 13.6 GB, and a run holds about eight times its size.

So the presets give stagers few cores instead, since a backlog is bundles for each core. With 1.3 GB on four cores, each of four stagers has 6 bundles on one core, against 13 a core at full size. One run of `2b018913`, on a machine that others used too:

| | One machine, `--preset small` | 101 machines |
|---|---|---|
| What stagers send, over the patch: step 1; step 6 | 6.2; 19 | 6; 18 |
| Stagers' CPU over its floor: step 1; step 6 | 1.8; 2.7 | 1.6; 3.3 in step 12 |
| Commands for each GB | 77 to 85 | 55, on a small cluster |
| Bundles in a pack | 1 | 3 |
| A step with a slow stager; with a paused one. Over calm | 2.0; 2.7 | Within the spread |

Calls to the leader for each GB come out at about 700, and not 250. Most are `ListChanges` and `GetGenerations`, so compare them by name.

**A question for 12 machines.** Does `bench scale` work across real machines, so that a run of 608 cores is not lost to a mistake in it? Processes on one machine cannot show names, ports, tunnels, clocks or stolen time.
The first try answered nothing: the benchmark's binary was not among the files that the machines got.
A second, on 26 machines, shipped eight steps of 35 GB and gave every table and profile. Its stagers' floor was 2.2 CPU s/GB, against about 1.4 in the first table, and other tenants took up to half of a machine.
A high floor flatters the ratios, so compare runs by `stager_cpu_s_per_gb` and by seconds too.

## Commands that went

No goal, check or page of the manual used `bench push`, `ranges`, `place`, `sync`, `bucket`, `minio` or `patches`. Older entries quote them, and `2b018913` is the last release that has them.
`sites` and `throng` stay because goals rest on them, and `record` and `audit` because they check power cuts.
