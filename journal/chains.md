# Chains of patches, and the latest step in memory

## Problem

At full size a stager took 4.7 CPU s for each GB of a step, and that was the largest part of the 14 s. In most steps it decompressed the base, decoded four patches, encoded one, and hashed.
It also sent 13 times the trainer's patch, since a patch on the [intermediate](second-level.md) grows with every step.

## Options

Two designs were built. *Chains* store the trainer's patch as it came, on its predecessor. *Memory* keeps the bytes that the last step has checked.
These are s/GB in `go test ./internal/format/pack -bench Adopt`, without SHA-256 or reading the disk: two runs each, on a loaded Ice Lake.

| The step is | From the base | From memory |
|---|---|---|
| Coded again on the intermediate, as most were | 2.1, 2.2 | 2.1, 2.2 |
| Kept as it came, on a patch of depth 2 | 1.6, 1.9 | **0.7, 0.7** |
| The same at depth 5 | 2.4, 2.4 | |
| Coded again on the base, after depth 5 | 3.1, 3.2 | 1.9, 2.0 |
| A run's first | 0.8, 0.9 | |

Each column below is one run of `bench scale --servers 0 --stagers 3 --seed 1 --steps 12`: 1.3 GB, on four cores of a heavily loaded machine. They had one build, with switches that were not committed.

| Medians | Neither | Chains | Memory | **Both** |
|---|---|---|---|---|
| Stagers' CPU s/GB | 4.9 | 4.5 | 4.6 | **2.7** |
| The same over that run's floor | 2.5 | 2.0 | 2.2 | **1.2** |
| Stagers' bytes over the patch | 11.9 | 9.2 | 12.6 | **9.7** |
| Seconds to the commit | 4.0 | 4.3 | 4.1 | **3.4** |

**Neither gains much alone.** A chain saves the coding, and adds as much decoding. Memory saves one decoding, but the base is still needed to code against. Together they leave one decoding and the hashes.
An earlier pair of runs, before bases had two holders, gave 5.3 and 2.1 s/GB. A stager there has only eight bundles, so what it takes at rest weighs more than at full size.

## Where a chain ends

A reader applies every patch, so the format allows a depth of 8, and stagers end a chain at 3 to 6. The bundle's hash draws the length, so about a quarter of the bundles is coded again in each step, and never all.
The version that ends a chain follows the old rule for groups, with the chain's patches together as the last cost. So a run that is far from its base still keeps its intermediate.

The catalog needed little. A row already had all the carriers of its intermediate, so it has those of a whole chain, and purges, cleanup and backups see no depth.
In random histories with chains of four, the longest stay of a deleted chunk was still 26 days. One mistake was found by reading: a chain's packs got a share of its costs, so a small bundle's main base could have been a pack.

A chain grows only by a patch that follows one bundle in order. Otherwise the indexes would branch at each level, and each level would need memory for sweeps. So bundles of many small files stay in groups.

**Not built at first: [ending chains in the background](ending-chains-between-steps.md).** By the first table that would take 0.3 s/GB out of the push. But the version would be stored twice, which by arithmetic adds a sixth to what is stored and sent, and misses the goal of 10 for the latter.

## What cold reads pay

One file of 250 MiB was pushed seven times, and each version was read with all caches dropped and hosts 50 ms away. These are means of steps 2 to 6, in one run each on the loaded machine. The mean depth was 1.7 and 2.9.

| | Groups | Chains |
|---|---|---|
| `hf download`: the hosts' bytes over the size; seconds | 0.98; 3.3 | 1.06; 3.7 |
| `granary pull`: the same | 1.04; 2.4 | 1.17; 2.5 |
| Gateways' CPU for `hf download` | 1 | 1.26 |
| Sent to the hosts in steps 1 to 6, over one version | 0.090 | 0.070 |

Blocks are cut elsewhere in each version, so each level widens a read by about a megabyte. Neighbouring reads therefore share an end for each level, and a chain's indexes are fetched side by side.
Neither was timed by itself. Decoding only the start of a read's last block would halve the widening, and is left.

## Where the bytes are kept

| Option | Verdict |
|---|---|
| Idle staging room | Second holders need it. On a disk it would write every step whole, and reading and overwriting cost 0.5 s/GB here |
| A mapped file | A disk that hangs would stop the garbage collector, and so the whole stager |
| A share of `--memory` | At full size a stager has 7 GB of a step and 8 GiB in all |
| **Anonymous pages under `MADV_FREE`** | The kernel takes them back as it does its file cache. They show in the resident size |

The stored patch is still decoded and matched with every hash. A reader will decode it against the predecessor's true bytes, so it is enough that the bytes in memory were those, and each chunk is checked by its CRC after its last use.
That alone was not sound. A lost page reads as zeros, a sender can choose a page whose loss leaves the CRC as it is, and a patch against those zeros would pass and be unreadable. So a chunk with a page of zeros must match its hash. A test has such a page.

**First touch.** We expected new memory to cost 0.15 s/GB. On a virtual machine it cost about 1.4, and made the first step slower than before: 2.5 times the floor, against 1.7. So a first step is loaded once it has ended, which gave 1.6.
On separate machines with 10 s between steps, one stager then took 30 CPU s in the second step, probably because its one loader had not finished. There are now up to four, and only a quarter of the overdue bundles take new memory in a step. That was not timed.

**When it is full.** Runs come round in turn, so keeping the most recent bundles would find none. A newcomer takes the room of a bundle that has missed a step, and otherwise one in eight is let in.

**When the kernel takes pages.** It takes the oldest, which are needed next. By reading, each such bundle was then tried twice, and its successor's new pages pushed out the next one.
Now `mincore` is asked first, and the store keeps no more than it was left, and tries a sixteenth more every five minutes. A test takes pages away. No run had real pressure.

## On separate machines

One run had five stagers with 7 GB each, and ten steps. In the calm steps after the first, 89 to 98% of the bundles began from memory, and the median stager took 1.9 to 3.0 CPU s/GB during the push.
With the work between steps that was 3.0, where the run at full size had 4.7. Stagers sent 10.8 times the patch. **The goals of 1.5 times the floor and 10 times the patch are missed,** at 1.95 and 10.8.
The last bundle was stored 0.1 to 0.3 s after the last rank had read, though that rank was a slow one.

## What is left

Of 0.81 CPU s in one stager's profile of a ninth step, decoding took 0.23, SHA-256 0.16, BLAKE3 0.11, checksums 0.06 and encoding 0.03. Work outside the spans took 0.20, mostly for moving packs. SHA-256 ran in sixteen lanes, near its floor.
A bundle that moves to its other holder starts from the base there, and costs about what every bundle did before.
