# The hub's share of a step

## Problem

`granary push` of a step of 1 GB took 2.5 s, although the trainer's last bundle left after about half a second. The stagers read, checksummed and decompressed
the base four times, and coded each bundle on one core. The aim was a commit after 0.8 s, and 1.5 times the floor in processor time. Both are still missed.

## Result

`bench step --servers 0 --no-rival --fleets calm` ran three times in turn with `33018a27`, on a quiet EPYC without AVX-512, with eight cores for the hub.
These are medians and ranges. The code did not yet have the second level of patches, which decodes one patch more. The trainer became faster in between too.

| | Push, before | after | Hub's CPU s/GB, before | after |
|---|---|---|---|---|
| The first step, whose blocks are stored as they came | 1.73 s (1.57-2.41) | 0.94 s (0.90-1.04) | 8.6 (7.6-12.6) | 5.0 (4.9-5.4) |
| The second to fourth | 2.49 s (2.29-3.09) | 1.32 s (1.21-1.45) | 13.9 (12.6-16.4) | 7.5 (7.0-8.2) |

In the second row, the last bundle leaves after 0.44 s and is stored after 1.16 s. SHA-256 then adds 0.08 s, and the commit 0.02 s. So the wait is the stagers' processor time,
and no longer the catalog's commands or the wait for a pack, which we had suspected.

These ran only once: 4 GB took 4.6 s. The seventh and eighth steps took 1.7 s, in the run that was profiled. Beside calm steps of 1.24 s, one took 1.49 s with a gateway killed,
2.32 s with a stager killed, and 2.60 s with the leader killed.

Only [the coder's changes](patch-coder.md#one-pass-and-eight-classes) were timed by themselves. The three below were timed together with them.

## One read of the base

The check used to read the base afresh, so that a bit which had flipped in the coder's copy could not hide. These ways to share the read were weighed by reasoning:

| Option | Verdict |
|---|---|
| Rely on the new chunks' hashes, since a wrong base gives a wrong previous version | Unsound: a far move, or a block with no base, overwrites the wrong element |
| A checksum of the decoded base before and after its use | Misses a flip during decompression |
| Hash each chunk after its last use | Sound, for 0.3 to 0.5 CPU s/GB |
| **The same, but remember the checksum of bytes that have matched** | Later steps on that base pay only for the checksum |

Blocks are checked before they are packed, so the packed bytes are parsed again, and compared with hashes that were taken before the check.

## Every core

A bundle is cut into spans of 8 MiB. A user runs as many as there are cores, in order, so a stager that keeps more than its share of bases no longer finishes alone on a few cores.

A user could take only half of the spans' memory, which was five spans, whatever the cores. Now it is all but one span's, which is nine.

## SHA-256 from the checked bytes

At first the check decoded into memory that the SHA-256 worker borrowed, since only a file's first bundle has its state in time. The trainer now sends its state at every 64 KiB.
The stager hashes those stretches while they are in its cache, and the worker checks only that they join.

Keeping the previous version in memory between steps would save most of what is left. We did not build it, since only a benchmark's checkpoint fits.

## A new base

The keeper now stores every patch, and later replaces one that has grown too large with three staged copies. Compaction's job could have done that unchanged,
but it writes 30 shards and reads them back before its swap. For a terabyte that is 800 s of all the hosts' links, by which time later steps lean on the old base again.
The base stays uncompressed. That costs 16% more room once, and saves each later step its decompression.

A base is closed half a grace after its file went, and the step that found it so was staged plain while the trainer waited. Cleanup now marks it as closing after a third of a grace,
which is one daily pass sooner, and the next step starts a new base in the background. A run that never outgrows its base then stores one every four days, where it did every five.
A purge still closes a base at once, and costs one plain step.

## A second pass

These changes were timed together: SHA-256 from the trainer's states, coding against the window with no copy, one query for a bundle's lineage, base files opened once, and nine spans.
`bench step --servers 0 --no-rival --fleets calm --steps 5 --pause 1s` ran three times in turn with `97238ef4`, on a quiet EPYC without AVX-512. The trainer changed too, but its last bundle left at 0.39 to 0.50 s in both.

| Step | Push, before | after | Hub's CPU s/GB, before | after |
|---|---|---|---|---|
| 1, 2 and 5, which we take to be stored as they came | 1.17 s (0.90-1.29) | 0.81 s (0.74-0.89) | 6.7 (4.6-7.5) | 4.4 (4.1-5.1) |
| 3 and 4, which are coded again | 1.54 s (1.46-1.72) | 1.18 s (1.00-1.28) | 9.0 (8.6-10.0) | 7.0 (5.9-7.5) |

The floor was 2.5 to 3.2. So the mean is twice the floor, where the goal is 1.5 times. The hub's nodes and hosts exchanged 0.10 of the size.
In one run, 4 GB took 2.7 to 4.0 s to push, with the profiler on and no cap on the link. The table has the stagers' profile from that run. They had 76% of all samples, the control nodes 17% and the gateways 7%.

| Work | Share |
|---|---|
| Decoding patches | 30% |
| BLAKE3 | 14% |
| Reading and decompressing the base | 15% |
| CRC-32C, four passes | 11% |
| SHA-256 | 10% |
| All that is outside the spans | 11% |

The floor counts three decodings and two passes of CRC. A step on an intermediate needs four of each, and each pass costs more among the others than it does alone.

| Tried or weighed | Outcome |
|---|---|
| CRC-32C by carry-less multiplication | Kept. 41 GB/s against 22 for one chunk, on a loaded Zen 5. It needs AVX-512, so the table above has none of it |
| `GOGC=800`, against page faults | No gain in one run: 5.6 CPU s/GB against 5.5 |
| The other BLAKE3 library, with AVX2 | Within a tenth, either way |
| A new chunk's CRC once, where it is taken before and after the hash | Not done. It would save 3%, and a flip during that one pass would leave an acknowledged file unreadable |
| [A quicker decoder for AVX2](patch-coder.md#decoding-with-avx2-again) | Kept, but it came after the table |

The window that makes no copies at first had one slab too few for three levels that each lean on several places. A run with 1,000 small files found that, by crashing a stager.

## When a node fails

A gateway probes the keeper while it waits, and turns to the next stager after 2.5 s of silence. It used to wait until the leader found the keeper down.
The trainer's blocks are lent to a second gateway at once, so that servers still get them if one dies.

Each of these is one step of 1 GB to 16 servers, beside calm ones of 2.44 s (2.07-2.87). No run was made without the two changes.
The silence was then 1.2 s. We lengthened it to spare a keeper that is only busy, so expect the last figure to be 1.3 s more.

| A gateway killed | A stager killed | The leader killed | A stager frozen |
|---|---|---|---|
| 2.76 s | 2.89 s | 2.85 s | 4.55 s |

## Many small files

A file's bytes after its last whole stride stay in memory until its leg comes. That is a tenth of a file of 512 kB. A bundle that kept over a sixteenth stayed for 3 s in place of 30,
so a slow hub rebuilt such a step twice. Now the time falls in proportion to the memory, from 30 s at a tenth to 3 s for all.

This is the check of 262 MB in the unit tests' rig, with one processor of a loaded machine, five stagers and no hosts. Each small file had a block of its own. There were three runs.

| Files | Rebuilt bytes | CPU seconds | Rebuilt again |
|---|---|---|---|
| 4 | Dropped | 0.55-0.65 | 262 MB |
| 511 | Dropped | 1.56-1.58 | 262 MB |
| 511 | Still there | 0.32-0.35 | None |

We had guessed that each small file rebuilds far more than its own bytes, or spends its time on tables and indexes. Neither the counts nor a profile showed that.

## What is left

These are single runs, with the whole hub on one core of a heavily loaded machine.

- Of 120 steps of 32 MB, the slowest took 2.4 times the median, and the next 1.6 times. The goal is 2. On a quiet machine it later took [1.21 times](what-a-step-has-left.md#the-slowest-of-120-steps).
- A step of 512 MB in 1,000 files took 60 s, of which 45 s were the check of SHA-256. [A second rebuild](#many-small-files) explains about 3 CPU seconds of it.
  [A later entry](checking-many-small-files.md) found that busy keepers were passed over.
