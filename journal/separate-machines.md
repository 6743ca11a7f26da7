# What separate machines showed

On one machine the network is free, and a dead process refuses connections at once. On 193 small
machines neither holds. [The figures](earlier-figures.md#on-separate-machines-before-the-first-release) have their own page; this is what
went wrong on the way to them.

## Spare copies fed the overload

The first 140 GB push ran at 0.3 GB/s. One gateway's counters showed 108 spare copies for 66 bundles.
The rule was meant to be safe under overload, because it judged a copy against the first to finish.
But it measured the lag from the body's last byte, and it started three spares when no copy had
finished in 10 s. When the gateway's own link is the limit, both fire on nearly every bundle, and each
spare slows the rest.

| Rule | Result |
|---|---|
| Unlimited spares (until `3555eda`) | 1.6 spares a bundle; 1.1 TB/h on 32 gateways |
| Lag measured against the first copy's whole time, one early spare for five bundles, and none until a copy has finished | 4.0 TB/h on 64 gateways |

The two runs differ in workload and gateways as well, so the gain is not all the rule's. A copy that
is far behind still gets a spare whatever the ration, so a paused stager cannot hold an upload.

## The roster was most of the leader's traffic

Every stager and gateway fetched the whole roster twice a second: by arithmetic about 19 MB/s with 600
hosts, and 90 MB/s at the planned limits. Encoding it was a quarter of the idle leader's processor
time. Heartbeats now carry a digest, and hosts are sent when they change or every 5 s (`2ceec48`).

## Status trusted a new leader

During the bad day `granary status` twice said that all 600 hosts answered and nothing was degraded,
for 5 to 10 s after an election, with up to 160 hosts gone. Each election also restarted the wait before
repair, and repair yielded to users even for bundles with 15 shards left. See [repair](repair.md).

## A host that hangs was taken for lost

A few hosts were always "down", and hundreds of bundles degraded, although only slow hosts had been
asked for. On one machine the same thing set repair going in the middle of a release. We first blamed
overload. In fact the leader had one probe under way for each host, and waited 10 s for it, so a host that
hangs on half its requests often went 20 s unheard. The probe is now sent again eight times in that wait (`4602687`).
Before that, five releases to 2,500 pullers on one busy machine cost the hosts 1.01, 1.64, 1.01, 1.27 and 1.39 times the
checkpoint; after it, three on a calmer one cost 1.00 each.

## Mistakes in the runs

- We upgraded the gateways before the control nodes, against our own manual. Dedup queries used a call
  that the leader did not have, and were answered as misses. The stock client takes that in its stride,
  but our Go client retried each for minutes.
- The first ingest run on 16 gateways still had the 100 MB caches of the release test, so every SHA-256
  check read from staging or the hosts. It held 0.3 TB/h and seven of 32 clients hit the driver's time
  limit. With 6 GiB it held 0.6 TB/h. A gateway's cache must hold the uploads that are in flight.
- One core is too few for a gateway there: the tunnel took more of it than Granary did.

## Wrong guess

We expected the coordination between gateways to limit a release. It did not show: each gateway served
as much among 64 as among 4, once a balancer spread the pullers. Without one the last puller was 28%
later. We did not find out whether one slow machine explains that, as we suspect; it was also the first
pull after the gateways had started.

## Pushes of 12 GB, with the hash on the stagers

### Method

Two sets of 34 small AMD EPYC virtual machines each ran a hub from `bench deploy`, with TLS on every hop.

| Machines | Cores of each | They ran |
|---|---|---|
| 1 | 8 | huggingface_hub 2.9.0, with the checkpoint on tmpfs |
| 1 | 8 | HAProxy with deploy/haproxy.cfg, and the yardstick, which has no TLS |
| 5 | 2 | Control nodes |
| 8 | 8 | Stagers of 3 GB, which together is twice the checkpoint |
| 4 | 8 | Gateways with caches of 16 GB (calm) or 1 GB (rough) |
| 15 | 4 | 600 hosts |

    bench stages --attach DIR --endpoints PROXY --yardstick-url URL --repeats 1 --size 12GB --fleets rough --pushes tensors,tensors,tensors,tensors

Each run had a new hub and new data in 16 files, and ended by reading the last version back from cold caches. The client's link carried
0.11 to 0.35 GB/s, depending on the pair of machines, so **compare only rows of one set.** A and A′ differ in the client's machine, which was lost and replaced.
The network is a tunnel that takes the machines' own CPU and passes each packet through loopback. The bench therefore counts every byte twice, and the
tables halve its figure. The interfaces' own counters agreed with that within 4% on the 11 pushes that we compared. The hop through HAProxy adds 1.1 to 1.3 for each changed byte, and is left out.

### 5% changed

Times are in the order of the pushes. The ratio is of the medians. CPU is the median, in seconds for gateways, stagers and control nodes together, idle cost included.

| Set | Code | Fleet | Seconds | Yardstick | Ratio (goal 1.2) | SHA-256 after the manifest | Moved for each changed byte (goal 8) | Hub CPU |
|---|---|---|---|---|---|---|---|---|
| A′ | `bc84f373` | Rough | 7.51, 7.47, 7.19, 7.30 | 6.58, 6.28, 6.25, 5.50 | 1.18 | 0.1 to 1.0 s | 7.6 | 42 |
| A′ | `bc84f373` | Calm | 6.99, 7.31, 7.67, 6.99 | 6.35, 6.37, 5.93, 6.19 | 1.14 | 0.2 to 0.8 s | 7.5 | 37 |
| A′ | `47086b57` | Calm | 13.99, 14.12, 14.48 | 6.31, 6.84, 6.57 | 2.15 | 6.2 to 6.9 s | 20 | 78 |
| A | `d64475b7` | Rough | 9.32, 7.83, 9.21, 8.74, 9.17 | 8.39, 7.10, 6.74, 8.41, 6.19 | **1.29** | 0.7 to 1.3 s | 7.5 | 45 |
| A | `47086b57` | Rough | 19.44, 18.61, 18.42, 18.47 | 7.09, 7.95, 7.98, 6.94 | 2.47 | 10.2 to 10.8 s | 28 | 104 |
| B | `d64475b7` | Calm, two checkpoints and twice the staging | 7.90, 8.25, 7.54, 7.27, 6.83 | 5.84, 6.22, 5.10, 5.19, 5.44 | **1.39** | 0.5 to 0.8 s | 7.5 | 43 |
| B | `4fd7c0e` | Calm | 24.30, 9.68, 24.11 | 5.93, 5.62, 5.76 | 4.19 | 2.8 to 18.2 s | 21 | 99 |

- **Rough over calm** (goal 1.1) was 1.03 on A′. On A it was 0.98: from the first request to the commit's answer in HAProxy's log, 9.07, 7.62, 9.01, 8.52 and 8.96 s
  against 9.78, 8.01, 8.41, 9.14 and 9.40 s. That calm run's own log, with its yardstick and its read-back, went with the lost machine. These are medians of a few pushes, and no p99.
- **The hosts sent** under 0.001 of the changed files in every 5% push but three. A rough push of `bc84f373` fetched 45 MB, which is 0.005, and the two slow ones of `4fd7c0e` fetched 0.33.
- **Top-ups** fall on the first push after hosts are lost. It moved 13 to 14 bytes for each changed one, and took 77 s of CPU on A and 62 s on A′. It was at most 0.15 s slower than the median.

Two earlier runs of `d64475b7` had the yardstick on a gateway's machine. The client's link to that machine was another than to HAProxy, and on B under half as fast, so their ratios flatter the hub.
A, calm, took 11.46, 9.78, 8.95 and 9.21 s against 9.03, 9.62, 7.96 and 8.80 s. B, rough, took 7.56, 7.72, 7.48 and 7.16 s against 8.75, 9.90, 7.51 and 8.35 s.

### First pushes

The fleet turns rough only after the first push, but for the restarts. The client's link binds, and its speed changes from minute to minute.

| Set | Code | Seconds | Yardstick | SHA-256 after the manifest | Moved for each stored byte | Hub CPU |
|---|---|---|---|---|---|---|
| A′ | `bc84f373` | 39.7; 39.9 | 29.5; 30.8 | 1.8; 1.4 s | 7.2 to 7.3 | 318; 293 |
| A′ | `47086b57` | 45.0 | 47.0 | 8.3 s | 8.7 | 585 |
| A | `d64475b7` | 94.2; 91.3 | 85.4; 101.0 on a gateway's machine | 1.2 s | 7.2 | 376; 371 |
| A | `47086b57` | 113.6 | 89.5 | 12.6 s | 8.9 | 598 |
| B | `d64475b7` | 44.2; 43.3; 40.4 | 33.2; 42.7; 88.0 on a gateway's machine | 0.8 to 1.1 s | 7.3 to 7.5 | 307; 280; 281 |
| B | `4fd7c0e` | 83.1 | 36.3 | 18.5 s | 8.6 | 533 |

The checks of `bc84f373` fetched 0.7 and 0.2 GB of their first pushes, and the hosts sent about as much. Those of `d64475b7` had all on the stagers' own disks. We did not find out why.

### What is left of the gap

The median rough push on A was 2.1 s behind the yardstick. HAProxy's log of those five pushes shows where a push waits for the hub:

| Step | Seconds | Why |
|---|---|---|
| The SHA-256 check | 0.8 to 1.4 | A file's 5% fit in one bundle, and the last bundles come at the very end. One core must then hash the rest of those files, up to 750 MB each |
| The first dedup answers | 0.6 to 0.8 | Eight files ask at once, and each gets the same 8 to 10 MB. The yardstick sends it once |
| Naming the repository, preupload, token and commit | 0.35 | The yardstick pays some of this too |

The gateways' links do not bind there: the waits from a bundle's last byte until it was staged add up to 0.4 to 1.4 s over a push's 11 to 13 bundles. On A′, whose client sends faster, they add up to 2.1 to 3.9 s.
The median rough push on A′ was 1.1 s behind, of which the check was 0.7 s.

We tried shorter answers: a head's budget of 2^15 chunks in place of 2^18, for one of two checkpoints that were pushed in turn on B. The time spent on answers fell
from 1.8 to 3.1 s a push to 0.4 to 0.7 s, summed over the queries. But the pushes took 8.83, 8.03, 6.88, 7.14 and 7.77 s, against the table's 7.90, 8.25, 7.54, 7.27 and 6.83 s.
From an empty client cache they also stored 0.84 and 0.74 GB, in place of 0.52 and 0.50. So the budget stays.

### A node dies during the check

On B, with `d64475b7`, slow and restarting hosts, and 12 that failed every request, a watcher killed the node as soon as the manifest's gateway had counted its first hashed bytes.
These checkpoints kept their headers, and the last was read back. Each node was away for 30 s.

| Killed | Seconds | Later than the undisturbed median, at worst (goal 5 s) |
|---|---|---|
| Nothing | 6.33, 7.37, 7.46, 8.40, 8.54 | |
| The manifest's gateway | 8.97, 8.67 | 1.5 s. The next gateway answered the manifest in 0.1 s, about 2.5 s after the kill |
| A stager | 7.85, 8.21, 9.43 | 2.0 s |

### Ingest

The goal of 4 TB/h was not reached, and this run does not show the hub's limit. On B, rough, with `d64475b7`, stagers of 8 GB, `--gc-grace 1m` and `--gc-every 15s`, two machines each ran

    bench ingest --size 1GB --files 2 --delete --uploaders 8 --duration 10m

straight to the gateways. They held **1.32 TB/h** for ten minutes, with no failed try, and read all 267 GB back. The backlog was flat, at most 27 GB with all copies, and drained in 6 s.
Each of the two sent 0.2 GB/s and received as much, and neither sent more than 0.35 GB/s in any run. In one sampled minute the gateways were 36 to 46% busy and sent 0.35 to 0.56 GB/s each, and the stagers were 25 to 43% busy.
4 TB/h would need 0.83 GB/s from each of four gateways for the copies alone. A fair trial needs about three times the clients, gateways and stagers.

## The same on the final code

All of this is `b92e85b2`, on new machines with the layout and method above. Each run has ten 5% pushes, and read the last version back.

| Fleet | Seconds | Yardstick | Ratio of the medians |
|---|---|---|---|
| Rough | 8.56, 7.79, 7.85, 8.00, 8.29, 8.46, 8.31, 8.46, 7.71, 7.28 | 6.73, 6.59, 6.77, 7.09, 7.26, 7.11, 6.76, 6.90, 7.36, 6.70 | 1.19 |
| Calm | 7.84, 8.48, 7.83, 7.77, 8.24, 7.66, 7.98, 7.83, 8.05, 8.74 | 6.93, 7.16, 6.99, 7.50, 7.26, 6.90, 7.03, 6.98, 7.39, 7.43 | 1.11 |

The two first pushes took 65 and 62 s, against 68 and 69 s, since the client's link bound both. Their checks read 0.033 and 0.005 of the files from the hosts.
That began when a placement stopped sending its bundle to a keeper with no staged copy, which is the likely cause.

### Ingest, in three tries

Ten machines of 8 cores ran `bench ingest --size 1GB --files 2 --delete --duration 10m` on the rough fleet, with 24 stagers of 6 cores and 8 GB, and the cleanup settings above.

| Gateways of 8 cores | Machines for the 600 hosts | Uploaders | Result |
|---|---|---|---|
| 12 | 30, with 690 GB | 60 | Stopped after 7 minutes. From the fourth, staging was full. The hosts that we looked at were nearly full of data that waited for cleanup |
| 12 | 60, with 1,350 GB | 50 | 3.18 TB/h, with a flat backlog, and 22 tries that failed and were repeated. Each gateway sent 0.32 to 0.42 GB/s, with 3 cores busy |
| 24 | the same | 50 | **5.46 TB/h.** 943 GB went in with no failed try, and all 1,093 GB of files were read back. Sampled every 18 s, 37 to 175 bundles were waiting, with no trend |

So the gateways' links bound the second try: they carry three copies of each upload, and the reading back as well.
In the first, `granary status` said "requests fail or hang" of most hosts. A host that refuses a shard for lack of room is scored as one that failed, which is misleading.
