# Serving peers took five times the stated memory

**Found by** a model, as an independent tester.

**How it showed.** After eight revisions of 250 MiB within seconds, a follower with peers took 1.6 to 1.8 GB more than one without. The manual says 330 MB.

**Cause.** Each revision had its own ring of 64 recent parts, and the garbage collector's headroom doubled them all.

**Fix.** One ring for the process was my first, and was not enough, although the tester's script, which allowed twice the figure, then passed. These are the peaks of that script, with three followers and bytes that do not compress:

| Change | MB more than `--no-peers` |
|---|---|
| One ring | 651 |
| Outside Go's heap | 440 |
| 48 parts, and buffers that do not grow by doubling | 378 |
| 32 parts | 294, 348 |
| 24 parts | 293, 295 |

**Cost.** A peer that is over 24 parts behind has its parts read, checked and packed again. I did not measure that in a large swarm, nor the memory with many slow peers at once.

**Test.** `TestPartsThatAreKeptForPeersTakeOneRingOutsideTheHeap`.
