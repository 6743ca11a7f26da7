# Where an ingested gigabyte's processor time goes

The goal is 6 s for each GB, hosts aside. It is not met. This lists every pass over the bytes, and what removing each gave.

## Method

The stock client pushed three new checkpoints of 1 GB in 16 files, which compress to 0.86 GB, to a new cluster with 40 hosts and
caches of 2 GB. Figures are for the third push, until staging had drained. Totals come from `/proc`, and passes from
`perf record -g` on each role's processes. The virtual machine was busy with other work, so totals vary by about 1 s.

It also returns free memory to its hypervisor. Memory that is new to it costs about 1.5 s a GB, and whichever pass happens to take it pays.

## The passes

| Role | Pass | ext4 | tmpfs |
|---|---|---|---|
| Gateway | Reading the socket | 0.1 | 0.1 |
| | LZ4 and ungrouping, once for the check and once for the SHA-256 | 0.5 | 0.4 |
| | Chunk hashes | 0.15 | 0.15 |
| | SHA-256 | 0.55 | 0.5 |
| | CRCs: the table, after staging, and each page that enters memory | 0.25 | 0.2 |
| | Three sends | 0.55 | 0.6 |
| | Copying to cache slots, and filling and emptying them | 0.4 | 0.35 |
| | Handing half the pages to the other gateway | 0.15 | 0.15 |
| | Writing cache files, 1.5 times over | 1.85, of which 1.4 is new memory | 0.55 |
| | Reading cache files for the SHA-256 | 0.1 | 0.2 |
| Stager | Reading three sockets | 0.3 | 0.3 |
| | Writing and deleting three copies | 1.0 | 1.85 |
| | **New memory for the bundle that is being placed** | **1.5** | **1.45** |
| | Reading the copy back, and its CRCs | 0.2 | 0.35 |
| | Coding, including shards that were sent twice | 0.3 | 0.3 |
| | Folds | 0.2 | 0.2 |
| | Sealing | 0.65 | 0.6 |
| | Sending shards | 0.4 | 0.35 |
| Control | No bytes. The five nodes use 0.3 s a second when idle, and the push took 3.5 s | 1.8 | 1.6 |

The passes add up to less than the totals, which were 14.5 s on either. The rest is in scheduling and small calls, and `perf` misses some of it.
The hub's nodes were switched in about 120,000 times for each GB.

`granary up` has no TLS between nodes, and a deployment has. With it a GB cost about 1.8 s more, of which 1.3 is AES.

## Kept

**Bundle buffers.** They were in a `sync.Pool`, which keeps one item aside for each processor. With 32 processors and a few buffers,
nearly every job took new memory. One shared list of weak pointers took that pass from 1.5 s to 0.15, and the collector can still free idle buffers.

**The SHA-256 of an LFS upload** took turns with reading. It now runs beside it, and joining the parts takes a fifth less time.
Eight workers for compression, in place of four, made no difference that could be seen.

**Forks.** A hit in another repository now describes that repository's head. For 2 GB in 16 files, with every header and 5% of the tensors
changed, the client sent 281 MB, not 933. The change is about 87 MB. What is left is what the first files send before any of them
meets a sampled chunk, so it should not grow with the number of files. To avoid it the hub would have to guess the source from
the files' sizes, which every fine-tune of one model shares. That is not built.

## Tried and dropped

| Option | Result |
|---|---|
| Direct I/O for staged copies, in writes of 2 MiB | The copies' passes fell from 0.75 s to 0.2, but stagers' totals by less. Pushes took 2.6 to 3.0 s, not 2.3 to 2.4, even with only the stagers on the disk |
| Direct I/O for cache files | Writes fell from 1.4 s to 0.2, but the SHA-256 then reads from the disk, and the gateway's total did not move |
| Leaving surplus cache slots for a second before emptying them | Nothing. Slots are new only while a cache first fills; in a full one they cost 0.05 s or less |
| Filling the buffer before each write of a piece, for TLS's small records | 0.2 s at best, which is within the noise |
| `GOMAXPROCS=4`; `GOGC=400` | Nothing |

## Not tried

| Option | The most it could save | Against |
|---|---|---|
| Placing from the bytes as they arrive | 0.1 to 0.25 s | The stager that will place a bundle is not known then, so all three would hold it |
| `sendfile` for the three sends | 0.35 s | Nothing under TLS. A chain of stagers would only move two of the sends |
| Batching TLS records | 0.3 s | [It saved nothing](sending-bytes.md) for downloads |
| Slower heartbeats and probes | 1 s here | They decide how soon a fault is noticed. Their cost follows time, not bytes: at 4 TB/h it would be 0.3 s a GB |

## 2,000 small files

The client makes seven commits in turn. Each waits about 75 ms for its manifest and 40 ms for the commit, 0.8 s of a push of 2.5 s with 500 MB.
On the control nodes the largest item is Pebble's point lookups, in `RecordFiles` and `MakeCommit`. Nothing was changed for it.

## Beside the first release

Three runs in turn on a quiet 32-core AMD EPYC, each with a new cluster on tmpfs. The median is given with its range.

    bench stages --hosts 40 --host-bandwidth 31MB --pushes tensors --repeats 1 --size 2GB

| | `7bc04b9` | With these changes |
|---|---|---|
| First push: hub CPU, s for each GB | 21.6 (21.2-40.7) | 21.8 (21.6-21.9) |
| First push over the yardstick | 1.43 (1.41-1.67) | 1.40 (1.39-1.41) |
| 1 GB in 2,000 files over the yardstick | 1.39 (1.37-1.52) | 1.55 (1.52-1.62) |
| 2 GB in 8 files by LFS: first push, s | 8.9 (8.6-9.2) | 9.0 (8.7-9.5) |
| The same with 5% of the tensors changed | 6.9 (6.7-7.0) | 6.9 (6.9-7.2) |

So nothing has gained on the release, and small files are slower. The second column also has everything else that was added since, such as
the end-to-end checks. A new cluster has no buffers to reuse, so this does not show the first change. It also costs twice what a third push did
above, probably because all its memory is new. That was not profiled, nor was the LFS push, whose second row took 3 s on the busy machine.
