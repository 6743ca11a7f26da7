# Pushing onto bundles that lack shards

## Problem

A commit may rest only on bundles with 30 shards or 3 staged copies. With 2% of hosts lost, about half of all bundles lack
a shard until repair reaches them, and a push staged each of those again: three whole copies for a missing tenth.

## Options

- **Stage again,** as the first release did.
- **Straight to a spare host.** A stager rebuilds the missing shards and places them, hedged. The push waits for the host.
- **Held first** (commit `8ea129f`, removed in `69a5a25`). The stager syncs each missing shard on three stagers, the push goes
  on, and the shard then goes to a host. The experiment listed only one of the three in the catalog, so it kept no promise.

Both new ones start at `preupload`, in a lane of the leader's queue that users share equally.

## Measured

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

## Choice

Straight to a spare host, with staging again as the last resort. It adds no kind of piece and no rule to the catalog. Holding
needs both, with its own counting, repair, sweeping and recovery, and writes three times as much.

It is not the faster one. Over all pushes it is at the goal, and for 5% pushes it missed in two runs of three, where holding did not.
A full shard takes 0.5 s on a host's link, which a push of one second cannot hide. A push of several GB should, but that was not measured.
The benchmark also gives repair almost no budget, so repairing pushed bundles early does not show in it. If short pushes matter,
holding is the next step.

## Renames and copies

The stock client states a size for an upload and none for a copy, and that is the only difference in its commit. So a change
with no size may rest on readable bundles, if the same recipe is already committed where the user can read it.
