# Earlier figures

These runs were not repeated on the current code, or are kept for comparison. [The manual](../docs/performance.md) has today's figures.
Each section names the commit that was measured, or the one that *recorded* its figures. `git show 2dbdb90:docs/performance/` lists the full reports.

Unless stated, everything ran on one virtual machine with 32 AMD EPYC threads and files on tmpfs, hosts were 50 ms away and capped at 12.5 MB/s,
and a cell is the median (range) of three runs. On a *busy* machine, only bytes can be trusted. Commands are those of `go run ./bench`.

## Pushes

Each is on an idle machine with 100 hosts.

| What | Commit | Result |
|---|---|---|
| p99 rough over calm, 256 MB, two runs of 200 pushes | `6bed8ba` | 0.79 (1.63 s over 2.07) and 1.05 (1.64 over 1.56). With 5% replaced, 0.89 and 1.03. The first run's calm pushes had a slow tail of unknown cause |
| The slowest of 32, in turn with those | `7bc04b9` | 2.05 (2.05-2.25): 3.21 s over 1.56. With 5% replaced, 2.72 (2.40-2.84) |
| The slowest of 24, with staging 49% full | `bae26f0` | 1.48 (1.41-1.99) times calm. With 5% replaced, 2.08 (1.19-2.11). 15% of the checked bytes were cold |
| The same, 61% full | `bae26f0` | 1.48 (1.15-2.59), and 1.99 (1.46-3.70). 41% were cold, where staging's room allows 9% |
| 4 GB in 16 files, over the yardstick | `1bd7f57` | First push 1.49, 5.99 s, at 21.2 CPU s/GB. 5% replaced 1.14, and 1.17 from an empty client cache |
| The same, in turn with those | `4fd7c0e` | 1.62, 6.48 s, at 20.8 CPU s/GB; 1.19; 1.27 |
| 1 GB in 2,000 files, first push and 5% replaced | `1bd7f57` | 1.32 and 1.39, against 1.49 and 2.11 for `4fd7c0e` |
| 4 GB in one file, one run | `80514cd` | First push 1.20, 24.0 s. 5% replaced 1.06, and scattered rows 1.27 |
| Host bytes with nothing cached, one run each | recorded in `2dbdb90` | 1.02 times the changed files for files of 64 MB, 1.08 for 16 MB and 1.13 for 8 MB |

By LFS, a first push of 2 GB took 8.97 s (8.70-9.97), against 8.65 for `7bc04b9` and 6.15 for the yardstick. Fifty stock clients at once, or one 40 GB file,
kept a gateway within 1.7 GiB of its 2. Both are recorded in `2dbdb90`.

### A node is lost

Seconds by which the longest of twelve pushes is later, from `outage --size 96MB`. The rows for a gateway and a machine are of `afeefac`, with TLS. The others are of `1bd7f57`, without.

| | Killed | Frozen |
|---|---|---|
| The leader | 0.4 (0.3-0.5) | 1.0 (0.9-1.2) |
| A stager | 0.1 (0.0-0.2) | 0.5 (0.3-0.5) |
| A host | 0.1 (0.1-0.1) | 0.1 (0.1-0.2) |
| A gateway | 1.3 (0.4-3.0) | **26.0** (25.6-26.2) |
| A machine | 0.7 (0.5-2.2) | **28.5** (25.2-30.5) |
| All control nodes and stagers, for 2 s | 2.6 (2.5-2.9) | |

## Placement, beside MinIO

`bench place` places 64 MB bundles at 9 a second and reads each back, with no gateway or staging. Its figures for each policy are in
[Slow hosts](slow-hosts.md). The Granary rows here are from commit `f8b4327`, with bundles and bandwidth at a quarter
of full size, which takes the same time. Four clusters shared the machine, and this is the best of three runs: that page has the worst.

MinIO is the release of 2025-01-20, with 8+8 coding on 16 nodes behind the same 50 ms and 12.5 MB/s. One node has a twentieth of the
bandwidth. It took 15 objects of 64 MB each way, one at a time, on a busy machine.

    go run ./bench place --hosts 600 --bundle 16MB --host-bandwidth 3.125MB --duration 15s --cases 0,0.05,0.2
    go run ./bench minio --first ADDRESS --rounds 15    # in a network namespace that has 16 addresses

| | Write, p50 | Write, p99 | Read, p50 | Read, p99 |
|---|---|---|---|---|
| Granary, healthy | 0.56 s | 0.61 s | 0.31 s | 0.35 s |
| Granary, 5% slow | 0.57 s | 1.16 s | 0.31 s | 0.45 s |
| Granary, 20% slow | 0.76 s | 1.54 s | 0.32 s | 0.55 s |
| MinIO, healthy | 0.89 s | 1.96 s | 0.79 s | 1.86 s |
| MinIO, one node of 16 slow | 13.1 s | 14.5 s | 0.81 s | 13.0 s |

MinIO stores twice the bytes and survives 8 lost nodes; Granary stores three times and survives 20.

At `ad6a24d`, one machine with 600 hosts, 5% of them slow, ingested 1.93 to 1.97 TB/h for 14 s. Each GB took 8.3 to 8.5 CPU seconds on the gateways,
9.8 to 10.4 on the stagers, 2.8 to 2.9 on the control nodes and 11.3 to 12.4 on the hosts.

## `granary pull`, beside Dragonfly and desync

Recorded in `efd13b9`. The hub sends generated bf16 compressed to 0.86.

40 servers with one core, 4 GB and ext4 pull 2 GB in 16 files from four gateways behind HAProxy. Every server and gateway is capped at 100 MB/s each way.
They are AMD EPYC virtual machines whose speeds differ by up to 2 x, and whose network runs through a tunnel on that same core, so a server
that also uploads is short of CPU. *5% changed* replaces 99 MB of tensors, which alters 9 of the files.

| | Last of 40 | One alone | The gateways' machines sent | A server received | Its CPU, among 40 |
|---|---|---|---|---|---|
| **All new** | | | | | |
| `granary pull` | 39.5 s (38.1-47.1) | 22.3 s (20.2-22.4) | 1.98 GB | 1.35 GB | 14.6 s |
| Dragonfly | 49.3 s (46.7-50.0) | | 12.9 GB | 2.01 GB | 6.9 s |
| desync | | 40.7 s (37.9-46.5) | | 2.02 GB | 21.6 s, alone |
| **5% changed** | | | | | |
| `granary pull` | 13.5 s (13.5-19.2) | 5.0 s (4.5-6.5) | 0.22 GB | 0.075 GB | 7.9 s |
| Dragonfly | 26.4 s (23.9-26.7) | | 6.6 GB | 1.13 GB | 4.0 s |
| desync | 19.1 s (18.4-21.1) | 8.0 s (7.0-9.5) | 4.3 GB | 0.103 GB | 9.0 s |

The last server took 1.8 and 2.7 times one alone, where the goal is 1.5. It took 0.80 and 0.51 of Dragonfly's time, where the goals are 1 and 0.2. Alone,
`granary pull` used 8.9 and 3.9 s of CPU. It hashes all 16 files and syncs the new ones. The others were given only the changed files, and were not asked to check a SHA-256 or to sync.

- **Dragonfly** was built from source just after client 1.5.1 and scheduler 2.5.1, without link-time optimisation. It had its default limits and no manager.
  A seed peer on each gateway's machine reads from that gateway with no cap.
  Servers ran `dfget` on four files at a time. All at once took 77.6 and 28.8 s in one run.
- **desync**, from just after 1.0.4, ran `extract -n 8 --seed` on four files at a time, from a `chunk-server` on each gateway's machine. Its indexes, 1.2 MB, were there already.

To repeat, publish with `bench push --seed 7 --size 2GB --files 16 --version N` and `granary warm`, then run `granary pull --json` on every server.

**Power cuts.** 33 of these servers lost power while pulling 400 MB, into the cache or a folder. Each then showed the whole old revision, and finished when run again. Two that had
printed their result showed the whole new one. A cut loses what the kernel had not yet written, which in these first seconds was everything on all but one.

### Fleets on one machine

Recorded in `efd13b9` and `f6ff725`. Sizes and links are scaled down. *Disturbed* means that a fifth of the servers are slow, killed or lying, and that a gateway is killed.

| Servers | Hub's bytes over the new bytes (goal 3) | Time over one alone (goal 1.5) | Disturbed over calm (goal 1.5) |
|---|---|---|---|
| 200 processes; one alone takes 14.5 s | 1.02 (1.02-1.08); disturbed 1.43 (1.13-2.49) | 1.42 (1.29-**1.70**) | 1.42 (1.18-**2.29**) |
| 2,500 in 10 processes, on 128 small parts in memory; one alone takes 28 s | 1.88 (1.42-2.02); disturbed 1.82 (1.49-2.35) | 1.42 (1.32-1.47) | 1.19 (1.11-1.19) |

The worst figures for 200 are all from one run, during which the virtual machine lost a quarter of its CPU time to other tenants.

```sh
hub="--hosts 30 --gateways 4 --host-latency 0s --host-bandwidth 1GB"
unshare -rn bin/bench fleet $hub --servers 200 --size 200MB --files 4 --link 12.5MB --disturb
bin/bench fleet $hub --servers 2500 --per-process 250 --size 8MiB --part 64KiB --link 300KB --disturb
```

A swarm needs about as long as 50 parts take to get going, so a change of a few hundred MB misses the goal for time.
In one run each, 12 processes with `--rack-size 4 --walled` took 1.01 copies into each rack, and 6 with `--spread 30s` cost the hub one copy.

The table counts only parts. **Each server also gets listings, recipes, headers and the tracker's answers from the hub:** 58 kB in the 5%-changed release on separate machines.
Projected to 2,500 servers, that adds 1.5 copies of its 99 MB, and takes the total past 3. For 140 GB with a row edited in every part, generated recipes are 2.4 MB and take 25 MB
of memory. To 2,500 servers they are 6 GB, or 0.9 copies of a 5% change.

### CPU and patches

Recorded in `efd13b9`, on a busy machine. For each GB of a 2 GB checkpoint on ext4, one server took 1.73 CPU seconds when all was new and 1.18 with 5% changed.
Later runs took 2.01 and 1.35, and on tmpfs 2.42 and 1.57. It needed at most 131 MiB, where `hf download` needed over 1,000.
Scattered rows in a format other than safetensors cost 10 times their bytes.

Bytes received as a share of the size, for bf16 checkpoints trained once with AdamW at a rate of 2e-5. Plain parts take 0.84 and 0.87.

| From the held version | DistilBERT | DistilGPT2 |
|---|---|---|
| The last two layers, 100 steps | 0.042 | 0.029 |
| Merged LoRA, 100 steps at 2e-4 | 0.135 | 0.102 |
| Every weight, 10 steps | 0.115 | 0.070 |
| Every weight, 100 steps (goal 0.2) | **0.213** | 0.167 |
| The same, from step 900 to 1,000 | 0.173 | 0.096 |
| Every weight, 1,000 steps | 0.333 | 0.270 |

## Stock pulls

### Metadata

Recorded in `b16a7de`, on an idle machine. These are p99s in milliseconds.

| While | Then | `7bc04b9` | Command |
|---|---|---|---|
| One gateway's 6 cores are full | 137 (91-162) | 99 (80-120) | `release --with lookups --gateways 1 --hosts 30 --slow-share 0 --size 280MB --cache-size 172MB` |
| Its link of 4 Gb/s is full | 4.8 (4.5-6.3) | 2,717 (2,412-2,976) | The same with `--size 64MB --pullers 200 --latecomers 100` |
| 2,500 clients with one token ask within a second | 112 (79-117) | 74 (62-78) | `pull --no-bytes --hosts 30 --size 32MB --caches warm --slow-share 0` |
| The same, with 190 commits a second elsewhere | 98 (93-149) | 81 (77-94) | The same with `--committers 20` |

With one token there are so few lookups that `7bc04b9`, which repeats them all, is no slower.

For the second row, run it under `unshare -rn` after these commands. All nodes and clients then share one queue, which is harder on the
first release than a real network. The gain needs the queue to be the gateway's own.

    ip link set lo up mtu 9000
    tc qdisc add dev lo root handle 1: tbf rate 4gbit burst 1m limit 50m
    tc qdisc add dev lo parent 1:1 pfifo_fast

### Host bytes and one gateway

| Recorded in `b16a7de`, on a busy machine | Then | `7bc04b9` |
|---|---|---|
| 200 cold pullers: host bytes over the stored size | 1.03 (1.02-1.04) | 1.00 |
| The same, with a gateway killed | 1.02 (1.02-1.04) | 1.16 (1.10-1.16) |
| A cold pull after 50 versions of scattered rows, where the floor is near 1.48 | 1.52 (1.48-1.54) | 2.19 |
| A loop of 140 through a cache of 100: the share from hosts, at least 29% | 35% (34-40) | 34% (32-39) |

On an idle machine, `7bc04b9` sent 19.6 GB/s (19.0-22.1) from 8 cores, and 6.4 (6.0-6.7) with TLS.
At or shortly before that commit, a cold pull of 1 GB took 3.56 s with slow hosts and 3.12 s without.

### Through caching proxies

Recorded in `c02f974`.

Two tokens ran `hf download` in turn on three versions of a 1 GB checkpoint in two files, which is 864 MB as sent. Each had its own `dfdaemon` 1.5.1,
or they shared one nginx 1.22, with [these settings](../docs/xet-api.md#caching-proxies). One run each, on one machine. Every file was compared with its source.

| MB that the hub sent to the first, and to the second | A first version | Then 5% of tensors changed | Then a row in every 4 MB |
|---|---|---|---|
| nginx | 864, 0.01 | 406, 0.02 | 864, 0.1 |
| Dragonfly with a seed peer, and `disableBackToSource` | | | 864, 0.1, from empty caches |
| Dragonfly with neither | 864, 0.01 | 406, 4.2 | 864, **519** |

A path names the chunks that one reconstruction takes from a bundle, so a changed version shares only the bundles that it uses as before.
`hf_xet` 1.7 cuts a file into several reconstructions where 1.8 did not, and cost another 162 MB after it.

## A full catalog

Five control processes on the records of 1.8 PB, by `bench/catalog`, with stand-ins for the hosts and no stagers.

| What | Recorded in | Machine | Result |
|---|---|---|---|
| The commit step of 140 GB, not prepared | `d3c4440` | busy | 327 ms at the median, and 402 ms for the slowest of 15. At a tenth of the size, idle: 80 to 94 ms, and 92 to 105 |
| The same, prepared: p99 of six runs | `0266e2e` | busy | 37, 28, 24, 24, 84 and 38 ms. While a new leader builds its index, 373 to 782 ms |
| A restarted host is verified | `3dca8bd` | idle | 1.4 s (1.3-1.7), against 118 s with walks |
| A lost host's repairs are planned | `3dca8bd` | idle | 1.4 s (1.0-1.6), against over 88 s with walks |
| A new leader builds its index | `3dca8bd` | idle | 14.9 s (14.8-15.5), in 7.3 GB |
| The leader is killed, or frozen, to the next commit | `d3c4440` | busy | 0.52 to 1.08 s; 1.07 to 1.79 s |
| An empty node votes | `d3c4440` | busy | 136 s, for 9.2 GB |
| Finding dead chunks | `592e053` | busy | 232 CPU seconds (216-250) |
| Counting what deleting each repository would free; a dry run over all | `592e053` | busy | 9 and 12 minutes, with the leader at 8.5 GB |

## The Hub API

Recorded in `567045b`, by `hub --hosts 30` on an idle machine. There are 9,000 repositories, and the large one has 100,000 files in one folder and 10,000 commits.
Times are the range of three runs' medians, with nothing cached.

| Request | ms |
|---|---|
| Download a tiny file from the large repository | 8.7 to 9.4 |
| Its info, with every sibling | 179 to 181 |
| Its folder, with each file's last commit | 308 to 341 |
| All its commits | 236 to 260 |
| Search by name and tag | 109 to 121 |
| Commit one file to a small repository; to the large folder | 8.2 to 8.4; 54 to 57 |
| Duplicate the large repository; squash it | 6,300 to 6,600; 1,900 to 2,200 |

A commit reads every entry of each folder that it changes. The first search after any commit fetches every repository's row.

## Repair

Recorded in `f520f5e`, by `repair --hosts 40 --size 1GB --cache-size 256MB` on a busy machine. Each kill includes 15 s until the host counts as lost.
Bytes are over those that the lost hosts held.

| Event | Held | Until whole | Read | Written |
|---|---|---|---|---|
| 1 host killed | 0.07 GB | 18.4 to 19.2 s | 10.0 x | 1.00 x |
| 8 hosts killed | 0.51 to 0.53 GB | 21.8 to 22.7 s | 2.0 to 2.1 x | 1.01 to 1.06 x |
| 1 host drained | 0.07 to 0.08 GB | 6.8 to 7.4 s | 1.00 x | 1.00 x |

## Space

Recorded in `f93b300`, by `space --size 256MB --files 4 --hosts 40 --seed 1`, one run each. Fifty versions are pushed and the last is kept.

| | 5% of tensors replaced | Scattered rows |
|---|---|---|
| Stored over live, before | 3.38 | 9.60 |
| The bundles, once those of good yield are compacted | 1.013 | 1.000 |
| The hosts at their fullest, with old and new generations | 3.49 | 10.39 |
| **The hosts at the end** (goal: 1.3) | **1.005** | **1.012** |
| Read from hosts for each byte freed on them | 0.89 | 0.51 |
| Written to hosts for each byte freed on them | 0.48 | 0.09 |
| The same two for bundles that were compacted only because they were overdue | 19 and 14, to free 2.8 MB | there were none |
| Hosts' bytes for a cold pull, over the live bytes: before and after | 1.18, 1.06 | 3.09, 1.26 |

### Small files

A 5 kB file that is pushed alone takes 30 files and 120 KiB on the hosts. The files of one push share bundles, so that cost is for each push.

| On 1.8 PB, by arithmetic | Bundles | Rounding on the hosts | Of their 5.4 PB | Files on each of 600 hosts |
|---|---|---|---|---|
| The full bundles | 27 million | 1.7 TB | 0.03% | 1.35 million |
| 100 runs that each push a small file every 10 minutes, for a year | 5.3 million more | 0.65 TB | 0.012% | 0.26 million more |
| 9,000 repositories with 100 small pushes each | 0.9 million more | 0.11 TB | 0.002% | 0.05 million more |

## On separate machines, before the first release

Each was measured once, on small EPYC virtual machines whose network runs through a tunnel on their own cores: 5 control nodes, 32 stagers,
64 one-core gateways, 600 hosts of which 5% were slow, and 32 clients.

| What | Commit | Result |
|---|---|---|
| First push of 140 GB, one file from each Go client | `b61ee4f` | 331 s for the median client, and over 400 s for the slowest |
| The same with 7.1 GB changed, from empty client caches | `b61ee4f` | 23 s and 44 s. 6.2 GB was sent |
| Its cold pull | `2ceec48` | 87 s and 112 s. The hosts sent 1.07 times the stored size |
| Ingest | `2ceec48` | 2.1 TB/h for 70 s and 4.0 TB/h for 45 s, with a flat backlog |
| The same with 16 gateways; with 8 stagers | `d6e5fd6` | 0.6 TB/h; 1.3 TB/h |
| 2,500 cold pullers of 140 MB, behind HAProxy | `84e31eb` | 35.7 s, 9.8 GB/s, and host bytes of 1.11. That is 98% of linear from 4 gateways. Metadata p99 was 0.6 to 3.2 s |
| The same with a gateway killed | `84e31eb` | 37.5 s, and host bytes of 1.30 |
| 160 hosts, two control nodes and two stagers destroyed, among partitions and power cuts | `d6e5fd6` | No violation in the 459 of 3,311 commits that remained. Every bundle was whole 9 minutes after the second loss of hosts |
| Power cuts, on a smaller cluster | `20182e4`, `94fe4a6` | No violation in the 645 of 2,540 commits that remained, and no bad piece |

## Pushes while gateways computed SHA-256

The tables for one machine are of `e8ccd4c`, with the goals of that time.

### Rough against calm

Sixteen checkpoints of 256 MB are pushed again and again, four at a time. The first two rows pool three runs, which gives 408 pushes on each fleet.
For the first release and for the backlog, p99 is the slowest of a run's 32 or 24 pushes. No push was refused, and staging drained within 6 s.

| What | Goal | Measured | First release | Name |
|---|---|---|---|---|
| p99, rough over calm | 1.25 | Met: 0.99, 1.73 s against 1.75 s. The runs gave 0.86, 0.99 and 1.22 | 2.14 (1.70-2.18), 3.20 s against 1.49 s | `rough` |
| The same for pushes that replace 5% of the tensors | 1.25 | Met: 0.98, 1.30 s against 1.33 s. The runs gave 0.85, 0.91 and 1.18 | 2.91 (2.47-3.24), 3.27 s against 1.13 s | `rough` |
| All pushes, with staging half full of backlog | 1.25 | **Missed** in one run of three: 1.20 (0.99-1.47), 2.16 s against 1.81 s | | `backlog` |
| The same for pushes that replace 5% | 1.25 | **Missed**: 1.45 (1.36-1.69), 1.67 s against 1.15 s | | `backlog` |

A ratio under 1 is noise, and no gain. The median push takes 1.03 s on the rough fleet and 0.98 s on the calm one. Under the backlog it takes 1.51 (1.19-1.55) times as long as calm.
These figures need [staging of twice the checkpoints in use](../docs/cache.md#previous-versions).

### On a calm fleet

| What | Goal | Measured | First release | Name |
|---|---|---|---|---|
| 5% of 4 GB replaced, over the yardstick | 1.15 | **Missed**: 1.21 (1.18-1.22), 2.12 s against 1.76 s | 1.08 (1.06-1.24), 2.10 s against 1.94 s | `push` |
| The same from an empty client cache | 1.15 | **Missed**: 1.20 (1.14-1.23), 1.98 s against 1.65 s | 1.08 (0.94-1.18), 1.95 s against 1.80 s | `push` |
| A first push of 4 GB, over the yardstick | 1.25 | **Missed**: 1.46 (1.36-1.47), 5.74 s against 3.93 s | 1.43 (1.42-1.46), 5.15 s against 3.62 s | `push` |
| A first push of 1 GB in 2,000 files | 1.25 | **Missed**: 1.43 (1.36-1.44), 4.20 s against 2.95 s | 1.4 to 1.7† | `small-files` |
| The hub's CPU for each GB of a first push | 6 s | **Missed**: 20.6 s (20.5-21.1) | 19.0 s (18.5-19.4) | `push` |

### A checkpoint of 140 GB

One stock client pushed through HAProxy to 4 gateways of 8 cores and 13 stagers of 2. There was no calm fleet to compare with.

    bench generate DIR --mount --seed 17 --size 140GB --files 140 --version N
    hf upload admin/big DIR

| Push | Commit | Seconds in all | Upload | SHA-256 check | Commit step |
|---|---|---|---|---|---|
| The first | `9540311` | 639 | 531 | 107 | 0.4 |
| 5% changed, with half of the bundles short of shards | `9540311` | 178 | 76 | 101 | 0.3 |
| 5% changed, with nothing cached anywhere | `3f24e1c` | 355 | 77 | 278 | 0.3 |
| 5% changed, links at half speed, and two gateways killed | `3f24e1c` | 705 | 75 | 630 | 0.4 |
| 5% changed, links at half speed | `735adf9` | 541 | 75 | 466 | 0.4 |

The last push lost over three minutes to a fault that `4b346a8` mends, and was not repeated. **573 s after it began, the last of 205 servers had its share,** which is the 4 GB below.

## Stock pushes when something goes wrong

These are of `e8ccd4c`, whose gateways computed SHA-256. `causes` ran once, with checkpoints of 256 MB.

| What | Goal | Measured | First release | Name |
|---|---|---|---|---|
| Nothing cached: the hosts' bytes over the changed files' stored size | 1.05 | Met for files of 64 MB: 1.01. An older run **missed** it for 16 MB and less | 1.8† | `causes` |
| Nothing cached: the time for 5% of 1 GB | The longer of the calm push and a read at 70% of the hosts' bandwidth | **Missed**: 2.05 s (1.77-2.13), against 1.11 s. The two add up | | `download` |
| Extra bytes written because hosts restarted | None | Met: 0.03 MB a push, less than with no trouble | 440 to 940 MiB† | `causes` |
| Extra bytes for lost hosts, over the missing shards | 4 | Met: 3.65 | | `causes` |
| How much later the longest push ends when a node or machine is killed, or the power is cut | 5 s | Met: 3.1 s at worst | 120 s† | `outage` |
| The same when the leader, a stager or a host freezes | 5 s | Met: 1.4 s at worst | | `outage` |
| The same when a gateway or its machine freezes | 5 s | **Missed**: 24 to 28 s. The proxy waits that long [to spare a slow gateway's pushes](../journal/silent-gateways.md) | | `outage` |
| A push of 5% of 1 GB during compaction, over one before it | No goal | 1.09 (0.97-1.15), 1.54 s against 1.41 s | | `compacting-push` |

In the 12 losses of a gateway, three pushes failed as they named their repository, and were run again with the clock running. `6c8467d` mends that, and was not timed.
`git show 79af8368:docs/performance.md` also has the first and third releases beside the other tables. A † marks a figure that was taken earlier, perhaps at another size.

## Before weights were stored as patches

These were the manual's tables. Unless a section says otherwise, a figure is of `e8ccd4c`, with huggingface_hub 2.9.0, and the seconds beside a ratio are those of the median run.
The last column names the measurement in `bench/measure.sh`. An *older run* is in the sections above.

### Push

The next three tables are of `1b400985`. *Capped* means that each stager's link carries 150 MiB/s. A *5% push* replaces that share of the tensors.

#### Over the yardstick

The rows for 4 GB give the median and range of three runs, with three 5% pushes in each. [Separate machines](#a-checkpoint-of-12-gb) are below.

| What | Goal | Measured | Name |
|---|---|---|---|
| 5% of 140 GB in 140 files, rough, with stagers that read 8 GB/s | 1.1 | **Missed**: 1.11, 1.25 and 1.24, or 43 to 47 s against 36 to 39 s | `140gb-apart` |
| 5% of 4 GB, rough, capped | 1.3 | **Missed**: 1.38 (1.26-1.61), 2.58 s | `capped` |
| 5% of 4 GB, calm | 1.1 | **Missed**: 1.20 (1.09-1.24), 2.16 s | `push` |
| A first push of 4 GB, calm | 1.25 | **Missed**: 1.33 (1.32-1.36), 4.82 s | `push` |
| 1 GB in 2,000 files, one run: a first push; 5% | 1.25 | **Missed**: 1.34; 1.61 | `small-files` |

At 140 GB the client has 16 cores to itself, and reads generated files through FUSE. That slows it by a quarter, which flatters the ratio. The files repeat 14 distinct ones.

#### Rough against calm

Four checkpoints of 4 GB are pushed two at a time, with capped stagers. These are 52 pushes on each fleet, where the goal asks for 100, so p99 is the slowest. None was refused, and staging drained within a second.

| What | Goal | Measured | Name |
|---|---|---|---|
| p99, all kinds of push | 1.1 | Met: 0.87, 29.1 s against 33.4 s. The medians are 3.40 s and 3.33 s | `at-size` |
| p99, the 26 pushes of 5% | 1.1 | **Missed**: 1.96, 8.26 s against 4.21 s. The medians are 3.26 s and 3.22 s | `at-size` |
| With staging half full of backlog | 1.1 | Not measured at this size | `at-size-backlog` |

A ratio under 1 is noise, and no gain. The four slowest 5% pushes came just after the fleet turned rough. These figures need [staging of twice the checkpoints in use](../docs/cache.md#previous-versions).

#### Over the floor

A path's *floor* is the cost of the passes that it needs, as timed in the same run. The CPU is from one run of 2 GB, during which the physical host was busy, and leaves out the hub's idle cost.

| What | Floor | Measured | Goal | Name |
|---|---|---|---|---|
| The hub's CPU s for each GB, 5% push; with TLS | 1.25; 1.31 | 2.10; 2.28 | 1.5 x. **Missed**: 1.67; 1.74 | `roofline` |
| The same for a first push; with TLS | 4.35; 5.50 | 15.3; 17.7 | 1.5 x. **Missed**: 3.5; 3.2 | `roofline` |
| Bytes moved for each changed byte, calm | 7 | 7.3 to 7.8 | 8. Met | `push` |
| The same, rough and capped | 7 | 7.4 to 7.7, and 13 for the push that tops up lost shards | | `capped` |

Over half of a first push's CPU is the kernel's, on new pages, sockets and waking threads.

### `granary pull`

The hub sends generated weights compressed to 0.86 of their size.

| One server | Goal | Measured | `hf download` | Name |
|---|---|---|---|---|
| Bytes received over the changed bytes, for 5% of the tensors of 1 GB | 1.1 | Met: 0.87, or 42 MB for 48 MB | 648 MB | `server` |
| The same for scattered rows | 1.1 | Met for safetensors: 1.03, or 2.0 MB. An older run **missed** it for other formats | 863 MB | `server` |

A fleet of 2,500 fits on one machine only when it is scaled down, to 8 MiB over links of 300 kB/s. These are two runs. [Real servers](#a-release) are below.

| 2,500 servers | Goal | Measured | Name |
|---|---|---|---|
| Copies of the new bytes that the hub sends | 3 | Met: 1.34 and 1.49. That leaves out 11 kB of the tracker's answers to each server, which at this small size are 3.3 copies more | `fleet` |
| The last server's time, over one alone | 1.5 | Met: 1.31 and 1.33, or 37 s against 28 s | `fleet` |
| The time with a fifth of the peers slow, killed or lying, and a gateway killed, over undisturbed | 1.5 | Met: 1.17 and 1.24, or 44 and 46 s | `fleet` |
| The last server's time over Dragonfly's: 5% changed; all new | 0.2; 1 | Not measured again. An older run on 40 machines **missed** the first and met the second | |
| From `granary release` to the last prepared follower; for a rollback | 2 s | **Missed** in two rounds of three: 1.8-2.3 s; met: 1.7-1.9 s. Hub and followers shared 4 cores of a busy machine, with 128 kB | `bench switch` |
| Gateways for a release of 140 GB | 4 | Not measured at that size. [Sizing](../docs/sizing.md#machines) projects it | |

### Stock pull

| What | Goal | Measured | Name |
|---|---|---|---|
| The hosts' bytes for a cold crowd, over the stored size | 1.2 for 2,500 pullers | Met for 200 pullers of 280 MB, in two runs: 1.03 | `crowd` |
| The same when a gateway dies | 1.2 | Met: 1.05 and 1.06 | `crowd` |
| The same for one puller, after 50 versions of scattered rows | 1.5 | Met at 256 MB, in two runs: 1.46 and 1.47 | `scattered` |
| Metadata p99 while downloads fill a gateway's cores | 250 ms | Met: 114 ms (89-156). An older run met it for a full link too | `lookups` |
| A warm pull of 1 GB, over the yardstick | 1.10 | Met: 1.04 (0.97-1.05), 1.25 s against 1.20 s | `download` |
| A cold pull of 1 GB with slow hosts, over healthy ones | 1.2 | **Missed** in two runs of three: 1.35 (1.15-1.37), 3.22 s against 2.39 s | `download` |
| One gateway on 8 cores, over loopback | 12.5 GB/s | Met: 21.0 GB/s (20.6-22.8). **Missed** with TLS: 7.1 GB/s (6.6-7.1) | `serve` |
| The share from the hosts, when a loop is 1.4 times the cache | 35% | **Missed** in one pass of three: 32.7%, 35.3% and 32.7% | `loop` |
| A cold pull of 1 GB during compaction, over one before it | No goal | 1.13 (1.05-1.21), 3.83 s against 3.40 s | `compacting-pull` |

### Compaction

The first two rows are counts of bytes from three runs of `290c78c` on 8 cores. The older versions go by a squash; [a retention rule](../docs/space.md#retention) may keep more.

| What | Goal | Measured | Name |
|---|---|---|---|
| Stored over live bytes, when the last of 50 versions of 256 MB is kept | 1.3 | Met: 1.004 (1.004-1.006) for replaced tensors, from 3.5 before cleanup. 1.012 (1.012-1.013) for scattered rows, from 10.1 | `space-tensors`, `space-rows` |
| Bytes that compaction reads from the hosts, and writes to them, for each byte that it frees | No goal | Tensors: 0.87 and 0.44. Rows: 0.50 and 0.085. For the last 1% of the tensors' dead bytes, which goes only when overdue: 20 to 177, and 12 to 92 | the same |
| Bytes sent for a fork of 4 GB from an empty client cache, over the change | 1.2 | Met: 1.02, if the user has lately pulled or pushed the source | `push` |

### On separate machines

These ran on small AMD EPYC virtual machines, whose network takes their own CPU and whose speeds differ by up to 2 x. The fleet had 600 hosts, and was rough unless a row says otherwise.
Each figure is one run.

#### A checkpoint of 12 GB

One stock client on 8 cores pushed through HAProxy to 4 gateways and 8 stagers of 8 cores, with TLS on every hop. Each fleet had ten 5% pushes of `b92e85b2`.
[The journal](separate-machines.md) has the commands and every push.

| What | Goal | Measured |
|---|---|---|
| Rough, over the yardstick | 1.2 | Met: 1.19, 8.1 s against 6.8 s. Single pushes gave 1.05 to 1.27 |
| Calm, over the yardstick | | 1.11, 7.9 s against 7.1 s |
| Rough over calm: the median; the slowest | 1.1 | Met: 1.03; 0.98 |
| How much later a push ends if its gateway dies during the check; a stager. At worst, in five kills of `d64475b7` | 5 s | Met: 1.5 s; 2.0 s |

#### A release

205 machines ran `granary pull admin/big --include 'model-0000[1-4]-*'` at `3f24e1c`. Of those, 143 had one or two cores and were capped at 100 MB/s. The others and the gateways had no cap. [The journal](at-full-size.md) has the setup.

| 4 GB | One alone | The last of 205 | Ratio (goal 1.5) | Copies that the hub sent (goal 3) | With a gateway and a tenth killed |
|---|---|---|---|---|---|
| All new | 62 s | 90 s | Met: 1.44. **Missed** by 121 one-core machines: 1.70 | Met: 1.3 | 81 s |
| 5% changed | 11.6 s | 21 s | **Missed**: 1.8 | Met: 2.8 | 22 s for 121 servers, with **3.1** copies |

With 5% changed, up to 16 servers started late, so each is timed from its own start.

#### Ingest

The goal is 4 TB/h of new bytes for ten minutes, with a flat backlog. It is met: 24 gateways of 8 cores and 24 stagers of 6 held **5.46 TB/h** at `b92e85b2`, while cleanup made room.
Every file was read back meanwhile. With that, each GB cost 17 CPU s on gateways and 18 on stagers. Twelve gateways **missed** it at 3.18 TB/h, bound by links of about 0.4 GB/s.

    bench ingest --size 1GB --files 2 --delete --uploaders 5 --duration 10m    # on each of ten machines

## Goals of version 6 that were measured only during development

Most are single runs, and many had four cores of a busy machine.

| What | Goal | Measured |
|---|---|---|
| [p95 of steps of 32 MB](a-servers-step.md#previews-and-waypoints): 80 rough over 120 calm | 1.1 | Met: 1.05, or 0.63 s |
| [The slowest of 120](what-a-step-has-left.md#the-slowest-of-120-steps), over their median | 2 | Met: 1.21 |
| A step's delay if [a gateway, a stager or the leader dies](the-hubs-step.md#when-a-node-fails) | 5 s | Met: 0.5 s |
| [Coding and applying a patch](patch-coder.md#one-pass-and-eight-classes), 22% changed, in CPU s/GB: AVX-512; AVX2 | 0.4; 0.8 | Coding **missed**: 0.53; 0.97. Applying met: 0.37; 0.70 |
| [Until 2,500 followers have begun](watching-a-release.md#ten-times-the-servers) | 0.2 s | Met: 0.15 s. **Missed** with 64 gateways: 0.33 s |
| [Pulling a step of 30 GB on ext4](a-servers-step.md#other-shapes), over `cp` and `sync` | 1.2 | Met: 30 to 34 s against 35 to 38 s |
| [`granary push` of 1 GB](an-early-first-bundle.md#two-ratios-that-seemed-to-have-risen) over `hf upload` to the yardstick: 5% of the tensors replaced; all new | 0.5; 1.0 | **Missed**: 0.77 (0.67-0.78), or 0.83 s; 1.45 (1.24-1.63), or 2.5 s |
| Ten trained versions of 128 MB, with the hub [overloaded on one core](coding-before-staging.md#what-overload-costs): kept; sent | 0.14 | Met: 0.116. **Missed**: 0.161 and 0.238 |
| [`.bin`, `.distcp` and GGUF](second-level.md#results), stored and pulled, over safetensors | 1.3 | Met: 1.06 at worst |
| Commits refused while 2,500 stock clients pull a fragmented file | None | Not measured. [None beside ten clients](releases.md#figures), with the proxy's limit scaled down |
| [The slowest step beside a state that fills staging](steps-beside-a-state.md#figures), over calm; with nodes dying | 1.5; 3 | **Missed**: 3.7, or 5.0 s. The second, 2.8, is within the noise |
| [Copies sent to a server that joins between steps](a-standing-fleet.md#figures) | 0.1 | Met: under 0.001 |
| [Of 25,000 scripted followers](watching-a-release.md#ten-times-the-servers), those without peers or out of `status` | None | Met |
| [Copies of a patch into a site](a-standing-fleet.md#figures) | 1.5 | Met for six servers: 1.16. **Missed** once after a cut: 2.13 |
| [Small pushes a second](small-pushes.md) | 2,000 | **Missed**: the catalog takes 636 |
| [A week of steps](a-week-of-steps.md): commit step p99; a node's memory; no repair after an election for | 50 ms; 16 GB; 30 s | Not measured whole. Parts met them: 18 ms; 4.9 GB; 24 s. **Missed** during cleanup: 160 ms |
| [Most shards of a bundle in one of ten failure domains](steps-beside-a-state.md#figures): calm; rough | 3; 4 | Met: 3; 4 |
| Each feature at ten times its usual size: CPU; the leader's memory | 12 x; 1.5 x | Not measured |

## Goals that were never measured with patches

[An earlier section](#before-weights-were-stored-as-patches) has the last figures for these goals:

- **Met then:** `hf upload` of 12 GB while nodes die, new weights to 2,500 scaled-down servers, pulling a fragmented file, space after compaction, and ingest of 4 TB/h with 24 gateways.
- **Missed, at least partly:** `hf upload` of 140 GB or 2,000 files, its p99 on a rough fleet, the hub's CPU for it, a release to 205 real servers, and pulling more than the cache holds.

## Version 7 beside version 6

The two versions ran in turn, three times each. These are version 7's medians, and in brackets their ratios to version 6's. [Its entry](what-the-fixes-of-version-7-cost.md) has every run.

    bench step --fleets calm --steps 3 --no-rival --size 32MB --servers 2     # and --size 1GB --servers 4
    bench stages --alone --no-read-back --repeats 1 --pushes trained,trained --pulls --size 32MB     # and 1GB

| What | 32 MB | 1 GB |
|---|---|---|
| A trained step, from the trainer to the last follower | **0.46 s (1.12)** | 1.42 s (1.00) |
| `hf upload` of new weights | 0.80 s (1.03) | 2.18 s (0.99) |
| `hf upload` of a trained version | 0.84 s (0.98) | 2.31 s (0.93) |
| A warm `hf download` of it | 0.78 s (1.02) | 1.01 s (0.99) |
| A cold one | **1.41 s (1.16)** | 2.73 s (0.98) |
| A cold `granary pull` | **0.75 s (1.08)** | 3.21 s (1.04) |

Bold figures are over 5% slower. The cause is not known.

## A step of 1 GB in version 6

    bench step --fleets calm --steps 5
    bench step --fleets calm --steps 3 --size 4GB --servers 1 --link 0

| What | Goal | Measured |
|---|---|---|
| The step's time, over the rival's 4.10 s | 0.5 | **Missed**: 0.53 (0.51-0.56), or 2.13 s (2.10-2.29). The push takes 0.96 s (0.89-1.07) |
| For 4 GB to one server with no caps | 1.0 | **Missed** in two runs of three: 1.002 (0.99-1.03), or 3.10 s (2.84-3.28) |
| Bytes over the size: from the trainer; between the hub's nodes and to its hosts, for the fifth step | 0.012; 0.3 | Met: 0.010; 0.11 |
| CPU over the floor: the trainer; the hub; a server | 1.5 | **Missed**: 1.72; 2.47; 2.06. For 4 GB: 1.57; 1.85; 1.55 |

[The journal](what-a-step-has-left.md) accounts for what is left.
