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

## The floor

Seconds for each GB uploaded, from `perf record -g` of the second 2 GB push to a cluster on tmpfs. The floor keeps every pass that a promise
needs, at its measured cost, and supposes that no page is ever allocated and no thread ever woken.

| Passes | Measured | Floor |
|---|---|---|
| SHA-256, chunk hashes, CRCs and folds | 1.3 | 1.3 |
| Decoding, twice; once in the floor | 0.5 | 0.25 |
| Coding and sealing 30 shards | 0.95 | 0.95 |
| Sockets: one read, three sends, three reads, and the shards' sends | 1.7 | 1.7 |
| Three staged files, written and deleted; overwritten in the floor, at the cache's 0.3 each | 2.1 | 0.9 |
| Reading one back | 0.65 | 0.25 |
| The cache, the other gateway and the kept copy; one write in the floor | 1.5 | 0.3 |
| Control nodes; in the floor, their idle cost at 4 TB/h | 0.7 | 0.3 |
| Scheduling and small calls | 1.7 | 0 |
| **Together** | **11.1** | **5.95** |

So the goal of 6 is the floor itself without TLS between nodes, and lies below the floor of 7.7 with it.

The first push to a new cluster cost 14.2 in the same profile. The difference is new memory: placement buffers, upload buffers and cache slots.
On an idle virtual machine both figures are much higher, 25 for a new cluster. The stock client's LFS push also takes twice as long
there as on the busy one, which suggests that waking an idle processor is what costs. That was not profiled.

| Considered | Would save | Against |
|---|---|---|
| Overwriting deleted staged files | 0.8 | A file that was ever sent or read may still be in use, which leaves half of them. A bundle waits for its slowest copy, so no push gets quicker |
| Placing from a mapping of the staged file | 0.5, or 1.5 in a new cluster | A bad sector would end the stager with a signal |
| Hashing a file as its bundle arrives, to decode once | 0.25 | A bundle does not say where its files begin |

## Since then

Direct I/O and batched TLS records were taken up again, and kept. See [staging-cpu.md](staging-cpu.md), [placing-cpu.md](placing-cpu.md) and [sealing-and-tls.md](sealing-and-tls.md).
