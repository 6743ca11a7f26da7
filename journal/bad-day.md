# A bad day on separate machines

Earlier checks killed processes on one machine, so they could show no missing `fsync`, moved no clock, and mixed releases for under a minute.
A model that wrote none of the code ran this one, with a driver and a checker that share nothing with the fault harness and are not in the repository.

## Method

There were 24 virtual machines of 1 to 4 cores: 5 control nodes, 5 stagers, 3 gateways, 36 hosts on six machines, four servers that run `granary pull`,
and one for the clients and `deploy/haproxy.cfg`. Nodes spoke TLS, and clients plain HTTP. The grace was 45 or 60 s, with a pass every 8 s.

The released commit `7bc04b9` founded each cluster and began to fill it. Then came 560 s of faults.

| Fault | How |
|---|---|
| Upgrade | One node at a time over 3 or 4 minutes. Up to three went back for 30 s, and some hosts were still old when the version rose |
| Power cuts, which drop unsynced writes | All 19 of the hub's machines at once, 7 times; all four pulling servers, 7 times; single machines, 7 times |
| Partitions | 10 of 14 to 25 s, some one-way: among control nodes, between roles, and among peers |
| Wrong clocks | 3 minutes to 40 days, forward and back, drawn anew every 25 s, on every machine but the clients'. From the second day at most two control nodes' at once, often the leader's |
| Lost disks | 6 to 29 hosts were emptied |
| Keys | From version 2, nodes got their own keys and the cluster's key was rotated without pause, on a machine that also lost power |

The load was huggingface_hub 2.9, 1.32 and 0.36, with and without Xet, through the proxy and to each gateway. Thirteen writers kept history, or squashed and tagged it,
released fine-tuned weights, deleted and undeleted, or pushed under a retention rule. Four readers downloaded heads and old commits, and three listed trees. Each pulling server filled a cache and a
local folder in turn, followed the branch in a third, and noted what its disk held after each cut. Every file was judged by the SHA-256 of what reached the disk, and all times came from monotonic clocks.

Each day ended with `fsck --deep`, and one more cut under load in which 2 control nodes, 2 stagers, 20 hosts and every gateway's cache were wiped.
Then every saved revision was read back, and `fsck --deep` and `control compare` ran again.

**The check can fail.** The checker caught all 12 kinds of altered record. A file that was never synced lost bytes in 560 of the 561 cuts of a machine.
On a build that did not sync pieces, one cut lost 42 of 188 bundles, and saved commits failed to read back.

## Runs

| Seed | Commit | Commits saved | Downloads | Listings | Pulls (in the mix) | Wrong clocks (a leader's) | Compactions (during faults) | Rotations | Read back after the wipe |
|---|---|---|---|---|---|---|---|---|---|
| 101 | `e5c1e0d` | 1,388 | 2,880 | 9,708 | 1,754 (239) | 160 (6) | 122 (0) | 8 | 843 of 843 |
| 202 | `66c7ca1` | 1,022 | 1,971 | 6,854 | 978 (75) | 182 (13) | 155 (112) | 11 | 661 of 661 |
| 303 | `6c8467d` | 1,142 | 2,154 | 6,461 | 1,235 (198) | 186 (13) | 146 (90) | 11 | 724 of 724 |
| 405 | `73836b0` | 1,283 | 2,605 | 7,911 | 1,157 (184) | 182 (10) | 172 (102) | 11 | 826 of 826 |

Each day had 187 cuts of a machine, but the fourth had 180, since one pulling server's machine did not start. Compactions are from `granary_jobs_total`. The first day emptied so many hosts that repair left compaction no room until the faults ended.
The read-back takes every commit of the repositories that keep history, and the tags and heads of the others. All eight `fsck --deep` runs found nothing, and the replicas agreed.

| Promise | Day 1 | Day 2 | Day 3 | Day 4 |
|---|---|---|---|---|
| 1. A saved file survives. No node that kept its disk was ever short of a piece | Held | Held | Held | Held |
| 2. A download is exactly one commit's bytes | Held, but for the scene of finding 3 | Held | Held | Held |
| 3. No revision is older than one that was saved or seen before | Held | Held | Held | Held |
| 4. No upload is half visible | Held | Held | Held | Held |
| 5. Cleanup and compaction spare what is referenced | Held | Held | Held | Held |
| Undo, retention and tokens last as long as stated; cleanup goes on | **Broken** (1, 2, 4) | Held | Held | Held |
| A revoked token is refused on every gateway; rotated keys survive a cut | Held | Held | Held | Held |
| A pull's cache or folder is one whole commit, also after a cut | **Broken for folders** (5) | **The same** | Held | Held |
| The hub recovers by itself | Held, slowly (7) | The same | The same | Held |

Until the version rose, wrong clocks still failed 49 transfers and stopped cleanup once on day 3, and 9 and once on day 4. That is a stated limit: old nodes go by their own clocks.

## Findings

| | What happened | Seen | Now |
|---|---|---|---|
| 1 | A leader whose clock was 9 days ahead for 15 s ended an undo, deleted all three backups and a live token, and had retention purge new files. One that was behind lost an undo too | The aimed scene; 16 times on day 1 | [One time for the cluster](cluster-time.md) |
| 2 | Cleanup and compaction then stopped for as long as the clock had been ahead | 4 times on day 1 | The same |
| 3 | With a gateway 20 minutes ahead, or a leader as far behind, a forked `HfFileSystem` reader got two commits as one file | 4 of 4 | The same |
| 4 | One gateway that was hours off failed transfers through all, with 401 or 410, and stayed ready | About 60 transfers on day 1 | The same |
| 5 | After a power cut, `granary pull --local-dir` left an old shard beside the new ones for good, and exited 0. Its notes were not synced | 5 of 28 cuts on day 1, and again on day 2 | A synced list is kept |
| 6 | Requests through the proxy hung if their gateway lost power and was soon back | 25 on day 1 and 16 on day 2 had no answer after 75 s | The proxy sends keep-alive probes. On day 3 two took over 50 s, both during finding 7, and on day 4 none |
| 7 | When hosts returned with shards that repair had replaced, the stray sweep swamped the leader, which lost the lead, and the next did the same | Days 1 to 3; 14 elections in 62 s on day 3 | All sweeps share one limit of calls. It did not recur on day 4 |

The first guess for 7 was that the machines had stalled, but probes of their CPU, disk and network showed nothing. Goroutine dumps of the leaders, which had one core,
showed about 1,300 calls and 1,000 dials or TLS handshakes at once, 96% of the calls from `witnesses.haveAmple`. Every node's sweep had its own limit,
each stray is checked on 30 hosts, and cancelling the last calls closed their connections.

Day 4 had 12 elections in all, each with a cause: the founding, 8 cuts of all machines, a cut of the leader's, and 2 partitions among the control nodes. The trigger was there: 12 hosts were
declared lost and came back, and the next leader swept and kept its place until the next cut. The two dumps of a slow leader (0.8 s) showed about 200 calls from the sweeps at most. That is one day, with another seed.

The aimed scenes for 1 to 4 set one clock wrong at a time, on default flags. They first ran on one machine, on a build whose `time.Now` was shifted.
On `6c8467d`, with real clocks, every scene passed: both undos, the three backups, the retained commit and the tokens survived, the forked reader was refused 8 times of 8, and all 36 clients pushed and pulled.

## Changed tests

Every change to an existing test or to the fault harness from `9540311` to `73836b0` was read, and none hides a failure. A storm plays as many mishaps as before, and draws differently only after 1,000 skips in a row;
one that `-only` narrows to drawn faults and the hosts' mishaps can still spin. Three tests ask less in one place, each for a stated reason: a push through the proxy need no longer outlive a lost answer to a new
branch (it must now fail, with one request sent), an inventory lists a bucket with a piece of the wrong size twice, and the manual may name `useradd`'s `--system`.
All three have since been made as strict as they were. The branch's repeat goes to [a path that only looks](silent-gateways.md), the inventory reads the
other rows against the listing that it has, and `--system` is excused only after `useradd`.

## Not checked

- A missing sync of a *folder*, or a torn block: on these machines any `fsync` saves every create and rename. So stamps, which are empty files, and the order of renames were not put to the test.
- Three wrong clocks among the control nodes, wrong clocks on stock clients, a peer's ticket outliving a revocation, and clients' TLS.
- A restore, scheduled backups (the grace was too short for them, so they were taken by hand), OpenID Connect, git, purges and merges.
- Held shards were seen only four times, so few cuts can have met one.
- Real sizes or any speed: files had at most 32 MiB.
