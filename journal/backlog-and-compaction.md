# Slow pushes after compaction and under a backlog

Unless stated, these are counters from single runs with 40 hosts on a busy machine.

## After compaction

Straight after a compaction, pushes measured 43% slower and pulls 13 to 22%. During it they took 1.7 to 1.9 and 1.1 to 1.25 times as long.

**The pushes were the benchmark's fault.** It emptied every cache and kept copy for each pull, and so for every push but the first. That push hashed 144 MB, all
from its gateway's cache. The one after compaction hashed 256 MB, and 82 MB came from elsewhere. With no pulls between, the same binary took 0.72 s before, 0.76 s during and 0.71 s after.

**The pulls were slower with no compaction too.** In a gateway's first cold pull, the busiest host sent 8 MB. In the next three it sent 14 to 17 MB, and some sent nothing.
Hosts that had been busy looked slower, so each pull crowded onto those that the last had spared.

| Option | The busiest host in later pulls, MB |
|---|---|
| Subtract the gateway's own queue from each latency | 10 to 16 |
| **Reads count a host as usual unless it takes twice the usual time** | 6 to 8 |
| The same with three times | 7 to 8 |

The price is that reads no longer prefer a host that is only a little faster. Placement is unchanged.

An old generation's kept copy also outranked its replacement for six hours. The new one now takes its rank, and the old one goes first. No run showed a gain from that.

## Under a backlog

Staging is twice the checkpoints, which compress to 0.86. So at half full they all fit, and at 61% all but 9%. The gateways' caches add little, since the backlog passes through them.
Yet most checked bytes were cold, for two reasons that are now mended:

- **Headroom.** Each large upload reserves 16 MiB that it never writes, and copies were deleted for it. One burst left 380 MiB of copies in 1,220 MiB of room. This matters only on small stagers.
- **The backlog's own bundles** pushed out the first versions that came before it. It now displaces the newest such copies. Alone, that changed nothing, because of the headroom.

| Cold share, two seeds, checkpoints of 128 MB | Before | After |
|---|---|---|
| About half full | 0.93, 0.81 | 0.41, 0.52 |
| About 61% full | 1.20, 0.75 | 0.86, 0.37 |

Reads are rounded to pages and include the backlog's own checks, so a share can pass 1. [The earlier figures](earlier-figures.md#pushes) have the times on 100 hosts.

### What is left

- With so few bundles, keepers are uneven: one had 580 MiB and another 211. Copies go whole, and the fill overshoots before it settles.
- Misses fall on a few checkpoints, and p99 sees those. Thinning all copies evenly would spread them. It was not built.
- One machine's processors also place the backlog. That was not separated from the cold reads.
