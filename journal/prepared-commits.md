# Preparing a commit

## Problem

The step that moves a ref read two scattered rows and wrote two for each bundle of each file. For 140 GB on 27 million bundles
it took 402 ms, and every other command waited behind it.

## Choice

`PrepareFiles` takes the references and judges health beforehand, 128 bundles a step. `IndexFiles` writes the dedup samples afterwards,
since before the commit they must not hide a committed file. The commit of 2,200 bundles falls from 24,000 units of work to under 500.
The total is no less, but no step is long.

The commit must know that no piece has stopped counting since. Three ways were considered:

| | Why not, or why |
|---|---|
| Compare each node's `Starts` | Some host restarts every second, and 140 GB touches every host |
| Log each weakened bundle, and scan the log | Exact for pieces, but it needs pruning, and a lost host still touches everything |
| **One counter of losses** | Two functions store nodes and generations, and both can tell when health may fall. A restart on the same disk is no loss |

The counter is coarse: a loss anywhere voids every preparation. The commit then judges the bundles itself, as it did before, and
keeps the references. So losses can make a commit slow but never make it fail without cause. A host of the first release has no
stamp, so each of its restarts is a loss.

References without a commit would have doubled the time before cleanup deletes an abandoned upload. The pass that retires the file
gives them up, and retires its bundles too.

## Measured

`bench/catalog run --events steady --steady 20s` on 900,000 bundles, three runs in turn, with and without preparing. **The machine's load average
was about 100,** so the times only indicate. [The manual](../docs/sizing.md#a-full-catalog) has 27 million bundles.

| 140 GB, ms | Unprepared | Prepared |
|---|---|---|
| The commit's step, p50 | 85, 168, 126 | 5, 12, 5 |
| The slowest of about 10 | 114, 255, 303 | 165, 21, 11 |
| All steps before it, p50 | | 294, 434, 220 |

The committer itself waits longer than before, since 18 steps each take a round of the log. Recording the files is still one long step.
