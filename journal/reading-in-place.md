# A rank reads its files where they lie

**Problem.** At full size a step waited for its slowest rank in nine steps of fourteen. The median rank read 7 GB in 3.4 s against a floor of 2.3, and one that lost half of its CPU took 9 to 10 s.
The goals were 1.6 CPU s/GB, and 1.1 times one file's SHA-256. **Both are missed for two files on eight cores.**

## What changed

- A file that has a base, and that base, are mapped if they are on a local file system. A Python publisher's are used in its shared memory.
- Such blocks need no buffers, so 48 may wait for SHA-256. It then never waits for the other work, and that work stops whenever SHA-256 falls behind. This stands in for a priority, which a goroutine cannot have.
- One goroutine searches, hashes and codes a block. Before, the reader cut it, and two others did the rest.
- The search for boundaries, and SHA-256 of one stream, are in assembly. Both fetch ahead, since they now touch the bytes first.

[We had left mapping](self-contained-bundles.md#mapping-the-files) for three reasons. A fault now ends only the pass that met it, and the push then says that the file has changed.
Only the patch coder sees bytes that can change, and the hub checks what it makes. Files on a network, or that may have a writer, are still copied.

## Measured

`go test ./internal/client/push -bench Step` reads 1 GiB with 2% changed, for a hub that does no work. Eight cores of a quiet EPYC without AVX-512, on tmpfs, three runs each in turn:

| Seconds; CPU s/GB | Floor, s | Before | After |
|---|---|---|---|
| Two files | 0.34 | 0.39-0.42; 2.5-2.7 | 0.41-0.47; 2.4-2.6 |
| One file | 0.69 | 0.75-0.80; 2.6-2.9 | 0.74-0.75; 2.8-3.0 |
| Two files, with a busy loop on every core | 0.69 | 0.94-0.99; 2.3-2.4 | 0.83-0.87; 1.9-2.0 |

So a rank that is short of CPU gains 13%, and a calm one on tmpfs nothing. Four cores of a very busy Xeon, one run each, in CPU s/GB:

| | Before | After |
|---|---|---|
| Two files on tmpfs; on ext4 | 3.85; 3.40 | 3.18; 2.56 |
| 2,048 files, which are too small to map | 4.47 | 4.27 |
| 65,536 tensors | 4.61 | 3.58 |

## What is left

Two files on eight cores are bound by the processor: 2.5 s/GB for two over eight is 0.63, and SHA-256 takes 0.64.

| CPU s/GB on the EPYC | Before | After | |
|---|---|---|---|
| Boundaries | 0.57 | 0.51 | The assembly is 1.45 times as fast on the Xeon. The EPYC seems bound by a branch or two loads for each byte |
| Coding | 0.5 | 0.55 | It now fetches the base from memory |
| BLAKE3 | 0.42 | 0.42 | |
| Getting both versions | 0.47 | 0.38 | See below |
| SHA-256, two streams on one core | 0.33 | 0.35 | |

**The size of the pages decides what mapping gains.** On the Xeon, reading a GiB took 0.35 s from tmpfs and 0.18 s from ext4. Mapping and unmapping it took 0.20 s and 0.002 s, since ext4 had it in huge pages.
Populating each block costs the same as faulting, and lets several wait for a disk at once. From a cold disk, both ways took 1.9 to 2.9 s.

## What failed

- **A core for each SHA-256** on the EPYC: 0.39 to 0.42 s for 2.6 to 2.9 CPU s/GB when calm, and no gain beside busy loops. A pair runs at 3,130 MB/s, and one stream at 1,570.
- **Remembering work on the base.** None is done but reading it. At 2% changed, half of the 64-byte windows differ, so its boundaries spare no search.
- **Boundaries in AVX2 with no branch,** by adding padded table entries into eight lanes: 0.7 times the scalar assembly's speed on the Xeon. It was not timed on an EPYC, where it might win.

**Not timed by themselves:** sifting a sparse stream by its few values in AVX2, which had taken 0.1 s/GB on the EPYC, and releasing mapped pages beside the reading. Both came after the tables above.
