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

## SHA-256 from the checked bytes

The check decodes into memory that the stager's SHA-256 worker borrows. Hashing in the same pass would save that memory, but only a file's first bundle has its state in time.
The room is the worker's own, eight bundles by default. Past that, a leg rebuilds its bundle as before.

Keeping the previous version in memory between steps would save most of what is left. We did not build it, since only a benchmark's checkpoint fits.

## A new base

The keeper now stores every patch, and later replaces one that has grown too large with three staged copies. Compaction's job could have done that unchanged,
but it writes 30 shards and reads them back before its swap. For a terabyte that is 800 s of all the hosts' links, by which time later steps lean on the old base again.
The base stays uncompressed. That costs 16% more room once, and saves each later step its decompression.

A base that has been closed, by a purge or half a grace after its file went, can carry no patch. The step that finds it so is still staged plain while the trainer waits.

## What is left

Of a profile over six seconds, the stagers had 80%, the control nodes 17% and the gateways 4%. Of the stagers':

| Work | Share |
|---|---|
| Three decodings and one coding of patches | 35% |
| Reading and decompressing the base | 19% |
| Copies between the window and the blocks | 10% |
| BLAKE3; CRC-32C, some of it counted under reading; SHA-256 | 8%; 8%; 7% |

- The copies could go if the window were one run of bytes that the coder read in place.
- An idle hub takes about a third of a core. On the control nodes no one thing stood out: in a profile of steps with 100 hosts, probes were about a tenth, and most was the handling of small calls.
  Each bundle makes about ten reads of the catalog, which one query could replace.
- A keeper that freezes, where a killed one refuses calls, is waited for until the leader finds it down. That has not been timed.
