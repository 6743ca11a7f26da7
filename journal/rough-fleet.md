# Measuring pushes on a rough fleet

## The problem

The main benchmark compared healthy hosts with slow ones, and found a p99 ratio of 0.95. Every previous version was in the
cache, and no host restarted or was lost. A deployment has neither comfort. `make bench` now times the same pushes on a calm
fleet and on one with all the troubles at once. [bench/README.md](../bench/README.md) lists the conditions: 5% slow hosts, a restart
every 1 to 2 s, 2% lost, caches of a third, staging of twice the checkpoints, and 16 repositories pushed four at a time.

## What scaling down forced

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A deployment's delays, on any release | The benchmark runs the control nodes itself, without the flags that `up` shortens | `up` at `7bc04b9` fixes them: a host is lost after 15 s, repair gets 2 GB/s, and every shard is audited each 5 minutes. A loss would be repaired in seconds |
| Losing a host without an hour's wait | Control nodes run with a delay of 2 s until the hosts are lost, then restart with the default | `remove --force` forgets the node, which is another state. A short delay throughout also speeds up inventories and spot checks |
| Keeping the loss unrepaired | The budget is a millionth of the data each second, as in a deployment of 1.8 PB. Between 53% and 75% of bundles lacked a shard at the start | The default of 3 MB/s for each host would repair 2 GB in seconds |
| Pushes heal what they build on | Each round has a new cluster and new losses. The first 16 pushes of each 60 or 100 meet them, far more than p99 needs | Losing more hosts as the run goes would pass 2% |
| A generator that slows no push | Groups of four, whose files are written beforehand | Independent pushers would write files during each other's pushes. The price is that a slow hub is offered less |
| Why a byte was written | A third cluster meets one trouble at a time | In the mix, counters cannot tell a restart from a loss |
| Restarts that last | In that cluster, restarted hosts get 3 s of latency | With plain restarts among slow hosts, `7bc04b9` wrote 1.1 MB extra for each push, against 0.8 MB with none: a host with a few shards is verified at once |
| Backlog | Filled before each group, and free to drain | Backlog that never drains needs stopped hosts, or over 400 MB/s of new bytes for the whole run |
| Size | 128 MB and 256 MB on 100 hosts | Hosts keep three times the data, in one machine's memory |

**Small checkpoints flatter the ratio.** A calm push of 128 MB takes about 0.9 s, and even one that sends a few rows takes 0.6 s or more.
At 512 MiB, an earlier measurement of `7bc04b9` gave 7 to 9. Also, 2% of 100 hosts is the same share of bundles as 2% of 600, but a
restart touches 30% of the bundles in place of 5%.

## Figures before the work

The quick preset, three runs of each binary in turn, on a 32-core EPYC virtual machine with everything in tmpfs. Each run had a
new seed. Cells give the median and range. With 60 pushes, p99 is the slowest. `ab0e490` is the code before any work on these figures.

    TMPDIR=/dev/shm make bench ARGS='--binary BINARY'

| | `7bc04b9` | `ab0e490` | Goal |
|---|---|---|---|
| **p99 rough over calm, all pushes** | 1.60 (0.93-1.66) | 1.66 (1.46-2.01) | 1.25 |
| calm p99, s | 1.62 (1.39-2.52) | 1.70 (1.52-2.72) | |
| rough p99, s | 2.35 (2.22-2.68) | 3.05 (2.82-3.96) | |
| **The same, 5% of tensors replaced** | 1.86 (1.14-2.02) | 2.40 (1.65-2.58) | 1.25 |
| calm p99, s | 1.33 (1.19-2.02) | 1.18 (1.18-2.40) | |
| rough p99, s | 2.30 (2.21-2.68) | 3.05 (2.82-3.96) | |
| calm p50, s | 0.93 (0.90-1.37) | 0.99 (0.92-1.19) | |
| rough p50, s | 1.95 (1.76-1.97) | 2.22 (1.99-2.27) | |
| Host bytes over the changed files' stored size, rough | 1.77 (1.69-1.88) | 2.69 (2.57-2.77) | |
| The same, nothing cached | 1.44 (1.40-1.54) | 1.88 (1.69-2.00) | 1.05 |
| Extra MB written for each push, rough | 54 (51-57) | 41 (36-44) | |
| Extra bytes for lost hosts, over the missing shards | 25 (18-27) | 21 (18-27) | 4 |
| Extra MB for each push, restarted hosts | 227 (184-308) | 2.0 (1.3-2.1) | none |
| The same with no trouble | 0.6 (0.2-1.0) | 1.4 (1.2-1.8) | |
| First versions, CPU s/GB: gateways | 9.2 (8.8-22.4) | 9.8 (9.5-15.6) | 6 for all three |
| stagers | 12.6 (11.7-31.7) | 14.1 (13.8-23.1) | |
| control nodes | 4.1 (4.1-5.1) | 4.4 (4.2-6.9) | |
| Gateways' CPU s for each GB of changed files, calm | 2.7 (2.5-3.3) | 2.8 (2.8-3.2) | |
| The same, rough | 15.9 (14.4-17.1) | 21.9 (20.2-24.2) | |

No push was refused, staging drained within 1 s, and every download was right.

- **The newer code is slower on the rough fleet.** Its hosts send half as much again, and the ranges of rough p99 are apart. The cause is not yet known.
- **A busy machine lowers the ratio.** In four runs the virtual CPUs waited 280 to 880 s for their host, and calm pushes suffered most.
  The ratio of 0.93 is one of them. The two undisturbed runs gave 1.60 and 1.86 for `7bc04b9`, and 2.01 and 2.58 for `ab0e490`.
  Read the seconds and the bytes beside any ratio.
- The full preset and a half-full staging have no figures yet. The full preset's 13 minutes and 40 GB are projected from the quick one.

## After the work

`4cbe104` has [kept copies](previous-versions.md), [top-ups](top-up.md) and [the larger repair budget](background-budget.md). Its benchmark drove both
binaries, in turn, on an idle 32-core EPYC. [Later runs](earlier-figures.md#pushes) were longer. These are the single runs, in order, with seconds as rough / calm.

    bench --binary BINARY --parts calm,rough --size 256MB --pushes 32 --pullers 0

| Binary | Seed | Slowest of all | Slowest with 5% replaced | Hub CPU for first versions, s/GB | vCPU wait, s |
|---|---|---|---|---|---|
| `7bc04b9` | 188200680 | 3.43 / 2.03 = 1.69 | 3.43 / 1.24 = 2.75 | 53.9 | 49 |
| `4cbe104` | 22520349 | 1.63 / 2.33 = 0.70 | 1.63 / 1.27 = **1.28** | 27.0 | 16 |
| `7bc04b9` | 797225199 | 3.32 / 1.52 = 2.18 | 3.32 / 1.17 = 2.83 | 25.0 | 32 |
| `4cbe104` | 340051126 | 1.65 / 1.61 = 1.02 | 1.58 / 1.14 = **1.39** | 25.3 | 1 |
| `7bc04b9` | 627332281 | 3.28 / 1.44 = 2.27 | 3.28 / 1.07 = 3.06 | 23.8 | 12 |
| `4cbe104` | 98813255 | 1.48 / 1.44 = 1.03 | 1.34 / 1.12 = 1.20 | 26.4 | 7 |

- The slowest rough push takes half as long. The goal is met over all pushes at this size, and missed in two runs of three for the 5% pushes, worst in the quietest run.
- The larger repair budget did no visible harm: before it, the slowest rough push took 1.71 s (1.64-1.77).
- On the calm fleet, hosts now send 0.03 to 0.05 times the changed files' size, where they sent nothing. The cause was not traced.
- A run took 77 to 95 s, so 512 MB is the next size to try. That is where `7bc04b9` once gave 7 to 9.
