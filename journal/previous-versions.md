# Where previous versions wait

## The problem

The SHA-256 check reads every changed file whole. With gateway caches that hold a third of the checkpoints in use, most of that came
from the hosts, and much of it twice: prefetching pushed out pages before the hash reached them, and read files that had not changed.

## Options

1. **Idle staging.** One stager keeps its copy of each placed bundle, while the room is not needed. See [the cache](../docs/cache.md#previous-versions).
2. **Larger and unequal gateway caches,** with ownership weighted by size. Commit `0c257ca`, "Try larger and unequal gateway caches in place
   of kept copies", has it, with the first option turned off. Both use the same reader.

Sixteen checkpoints of 256 MB, 32 pushes, 60 hosts (`bench ship --parts rough --size 256MB --pushes 32 --hosts 60 --seed 1`), one run each
on a shared machine, so only bytes are given. Host bytes are over the changed files' stored size, and include rebuilding the shards of lost hosts.

| | Disk beyond staging and a third in caches | Host bytes |
|---|---|---|
| Gateway caches alone | none | 1.00 |
| Weighted, with 8.2 GB more on one gateway | twice the checkpoints | 0.32 |
| **Idle staging** | none | 0.06 |

Idle staging wins with disks that a backlog needs anyway. It also serves the stagers that rebuild shards, and no release's pull can empty it.

## Times

The same on an idle 32-core machine with 100 hosts, with [top-ups](../docs/repair-and-cleanup.md) of lost shards. Median and range of three runs, each with a new seed.
With 32 pushes, p99 is the slowest.

| | `7bc04b9` | Now |
|---|---|---|
| Rough, slowest | 3.13 s (3.09-3.32) | 1.71 s (1.64-1.77) |
| Rough, median | 2.34 s (2.21-2.66) | 1.07 s (1.04-1.13) |
| Host bytes | 1.66 (1.65-1.68) | 0.012 (0.001-0.041) |
| Gateway CPU for each GB | 14.6 s (14.2-15.6) | 2.9 s (2.8-2.9) |
| Rough over calm, slowest of all | | 1.10 (0.74-1.16) |
| The same, 5% of tensors replaced | | 1.38 (1.37-1.49): 1.64 s over 1.19 s |

The last missed the goal of 1.25, until [stagers held missing shards](top-up.md). The slow pushes are the first 16, each its repository's first since the hosts were lost. The later ones take about
the calm time. Hosts sent next to nothing, so the likely cause is the wait for rebuilt shards; that was not isolated.

With nothing cached anywhere, hosts sent 1.02 times the changed files' stored size for files of 64 MB, and 1.08 times for files of 16 MB (one run each).

## Choices within it

- **Holes, not whole bundles.** An old bundle is soon mostly dead, so copies are sparse files, and a push names the pages that it has replaced.
- **The gateway reads the hosts, not the keeper.** A keeper then answers at once or has failed, which makes a short timeout safe.
- **No prefetch.** The current client says only the sizes of its files, unchanged ones included, so any prefetch breaks the bound on host bytes.
  The price is that a cold check of files under 512 MiB starts after the last bundle. It takes the calm time plus the read, and not the longer of the two.
- **Read-ahead has its own buffers,** a sixteenth of the gateway's memory and at least 64 MiB, so nothing evicts bytes before the hash reaches them.
  Pushes share those and the hosts equally, and one has at most half.
- **Reading back.** The benchmark's first pushes briefly filled staging, and the next push of each displaced run was cold. Keepers now read such copies back.

## What failed

**With staging half full of backlog the goal is missed.** The benchmark refills the backlog before every four pushes, to 58% on average. What is left
is then smaller than the checkpoints' stored size, and each refill displaces copies again. Hosts sent 2.1 times the changed files' size,
half of it to read back copies (one run, shared machine). Reading back wanted copies first, and one-off uploads only once, cut that part from 12.6 GB to 8.4 GB on 50 hosts.

Reading back was a waste while the backlog kept returning, since each refill displaced the copies that were needed next. So a backlog now takes the
same copies each time, and once it has displaced one twice, its room is left empty until it has stayed away for 10 minutes.

| Staging refilled before every four pushes | Host bytes over the changed files' stored size |
|---|---|
| Read back as soon as there is room (`4cbe104`), 58% full | 2.1 |
| **Leave the backlog's room empty** (`6bed8ba`), 62% full | 0.66 |

These are single runs, with the backlog's own traffic included. The goal is still missed: the slowest of 60 pushes took 3.72 s against 1.46 s calm, and the median 1.79 s against
0.90 s. The room left is 0.76 times the checkpoints' size, so some pushes must read from hosts that are busy with the backlog. That machine's processors
also place the backlog, and the two causes were not separated. A steady backlog was not measured. [Later work](backlog-and-compaction.md) found more causes.

Copies that another fill displaced, or that found no room, were at first never read back. After a burst of first pushes a tenth stayed missing. They are now owed like the others.
