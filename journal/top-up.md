# Pushing onto bundles that lack shards

## Problem

A commit may rest only on bundles with 30 shards or 3 staged copies. With 2% of hosts lost, about half of all bundles lack
a shard until repair reaches them, and a push staged each of those again: three whole copies for a missing tenth.

## Options

- **Stage again,** as the first release did.
- **Straight to a spare host** (commit `4cbe104` has it). A stager rebuilds the missing shards and places them, hedged. The push waits for the host.
- **Held first.** The stager syncs each missing shard on three stagers, the push goes on, and the shard then goes to a host.
  A first experiment (`8ea129f`) listed only one of the three in the catalog, so it kept no promise. `1edd202` is the real one.

Both new ones start at `preupload`, in a lane of the leader's queue that users share equally.

## The first experiment

Bytes, from `bench ship --parts causes --seed 1`, one run each: 100 hosts, 2 lost, 52 MB of shards missing.

| | Extra bytes written, over the missing shards (goal 4) |
|---|---|
| Stage again | 23 |
| Spare host | **0.98** |
| Held first | 3.0, as that benchmark counts |

In the same runs, two restarted hosts left 2.2 to 2.7 MB extra a push with every design, against 1.5 to 1.7 MB with none. Those
hosts are also made 3 s slow, so placement hedges round them. An end-to-end test shows that a restart rebuilds and stages nothing.

Times, from `bench ship --parts calm,rough --pullers 0`: 60 pushes of 128 MB on each fleet, three runs of each design in turn on
a 32-core EPYC, each with its own seed. Both builds also had stagers keep copies of placed bundles, and gave a top-up to the
bundle's keeper. With so few pushes p99 is the slowest, and the machine's host was busy in five of the six runs.

| | Spare host | Held first |
|---|---|---|
| All pushes: rough p99, s | 2.16, 1.61, 1.79 | 1.41, 2.24, 1.86 |
| over calm (goal 1.25) | 1.28, 1.01, 1.25 | 0.73, 1.35, 1.12 |
| 5% replaced: rough p99, s | 1.88, 1.61, 1.61 | 1.07, 1.34, 1.22 |
| over calm (goal 1.25) | **1.53**, 1.01, **1.67** | 0.90, 1.11, 0.92 |
| Rough p50, s | 1.05, 0.94, 1.04 | 0.87, 1.11, 0.93 |
| Extra MB a push | 2.0, 2.2, 2.6 | 7.4, 6.6, 6.3 |

We first chose the spare host, because holding needs a new kind of piece, with its own counting, repair, sweeping and recovery.

## At 256 MB

The spare host then missed again for the 5% pushes, so holding was built in full. `bench ship --parts calm,rough --size 256MB --pullers 0` on an idle
32-core EPYC, with a new seed for each run. The two columns are from different sittings. Seconds are rough / calm.

| p99 | Spare host, `4cbe104`: three runs of 32 pushes | Held first, `6bed8ba`: two runs of 200 |
|---|---|---|
| 5% replaced | 1.63 / 1.27, 1.58 / 1.14, 1.34 / 1.12 | 1.19 / 1.34, 1.17 / 1.13 |
| The same, as a ratio | **1.28**, **1.39**, 1.20 | 0.89, 1.03 |
| All pushes | 1.63 / 2.33, 1.65 / 1.61, 1.48 / 1.44 | 1.63 / 2.07, 1.64 / 1.56 |
| p50 of all, rough over calm | 1.15 to 1.16 | 1.02, 1.03 |

The slowest of all 240 rough 5% pushes with holding took 1.20 s, so the larger sample is not what hides the tail.

## Choice

Held first. A full shard takes 0.5 s on a host's link, and far longer on a slow one, which a push of one second cannot hide.
The price is the new kind of piece, and writing each missing shard four times: `--parts causes` counts 3.15 times the missing shards as extra, against 0.98. The spare host remains for when stagers do not take the shards, and
staging again is the last resort.

Shards go straight to hosts before cluster version 2, if more than 10 are missing, or if three stagers do not take them. The gateway stages
the bundle again if no host can take a shard, if the top-up fails twice, or if none of the push's top-ups has finished for 10 s.

## When a holder dies

At first nothing replaced a holder, on the view that a held shard reaches a host within seconds. But a shard stays held
exactly when hosts are slow or full. Commits and `status` then counted the bundle as short, and repair saw nothing to do.

| Option | Verdict |
|---|---|
| Run the top-up again | Old stagers could do it, but it reads ten shards from the hosts that are the trouble. |
| Copy the shard from another holder, as a job of the kind that replaces staged copies | Chosen. It reads one shard, and needs no host. A stager of the second release does nothing with the job, and another gets it. |

With every host capped at 1 kB/s and two holders wiped, the second release still had the shard on one stager after five minutes.

A held bundle waits among the placements, whose ranks run from 0 to 2. Ranking it by its shards to spare, up to 20, would
put it behind every upload. So it starts level with a bundle that has three copies, and gains a place for each shard that it lacks.

## Renames and copies

The stock client states a size for an upload and none for a copy, and that is the only difference in its commit. So a change
with no size may rest on readable bundles, if the same recipe is already committed where the user can read it.
