# Patched bundles in the catalog

## Problem

Ten really trained versions took 0.87 of their size and shared no chunk. As patches they take 0.12. So the catalog must be able to say
that a bundle is rebuilt from others, and still keep every promise. `internal/catalog/storage/patched.go` has the invariants.
The options below were weighed by reasoning, and only the chosen ones were built. `second-level.md` adds patches on patched bundles.

## One judgement first

Four places decided whether a commit may rest on a bundle, from five kinds of health. Each would have had to learn of carriers.
The cases turned out to be totally ordered, so they became `storage.Standing`, and a patched bundle's is the least of its carriers'.
Nodes' rows are charged once for each command, so counting pieces in another order changed no command's cost at any released version.

The same change raised the floor to version 5, and deleted one check too many: the leader must propose `RaiseVersion` without knowing which nodes
are down. No new cluster could start, and no unit test noticed. Start a cluster after any such deletion.

## The row

| Option | Verdict |
|---|---|
| A flag in the table of generations | Placement, repair, audits and the leader's index would each have to skip it, and would hold 16 million more rows a day |
| One row for each pack | A sixteenth of the rows, but each lookup decodes 3 kB, and each deleted member rewrites it |
| **One row for each bundle, in a table of its own** | At most 200 bytes with two bases. Packing it by hand would save about 15 of them, for a decoder of its own |

Code that forgets about carriers sees a generation with no pieces, and so errs towards "lost".

There is no index from a base to its dependants, which would triple the rows. A base has a count, and cleanup's survey finds the dependants by a scan.

A replaced patched generation goes at once. Keeping it for downloads, as a plain one is kept, would hold its carriers for one more grace.
Backups need nothing new: a backup that has the row also has the carriers as referenced, and their generations stay for it.

| Command | Units of work |
|---|---|
| Recording a pack of 16 that replace patches, with two bases each | 1,409 |
| The largest pack: 64 members with 256 bases each | 282,104 |
| Committing a patched terabyte unprepared, of a budget of 1,572,864 | 225,523 |

`TestLargestPatchedFileFitsEveryStep` prints these. A view remembers the carriers that it has judged. By arithmetic, a file that is scattered over
nearly 65,536 patched bundles, each with a base of its own, would still exceed a dedup query's budget.

## The plain generation of a fresh push

It must go at the swap, or the hosts are sent it after all. The old test, whether a backup has the generation, would keep every bundle that
was waiting for its commit when a backup was read. So a bundle's row records when it was first referenced, which costs 10 bytes.

That protects backups, but not control disks that are rolled back. If the disks that are left are from between a file's commit and its swap, its
staged copies are gone, and the pack's key was lost with the swap. Only a later backup brings the file back. Plain placement has no such window,
since shards use the key that the commit already had. Placing the plain bytes would close it, and so would swapping before the commit.

## Bases that no file wants

`internal/catalog/compaction/bases.go` has the stages.

| Option | Verdict |
|---|---|
| Time them by their retired chunks | Each swap must take its chunks out of the retired ones, for compaction's proof. A run that keeps pushing would keep a purged base for ever |
| Close a base when its file goes | Under `--keep-last 3`, a new base at every cleanup pass |
| **A mark of its own, which swaps do not reset** | A base outlives its file by half a grace, and most dependants expire before any is rewritten |

A patch has traces of both its base and its own bundle. Retiring its place in the pack only after it was replaced would add up to five graces,
against the promised four. So it is retired together with whatever is going to replace it.

The first plan still missed the promise. It skipped a pack of which nothing was wanted, as it does a bundle that cleanup deletes whole, while one
member had been dead for nearly two graces. A test that gives up 16 files at random found a stay of over 32 days at its 59th seed.
With that fixed, the longest in 500 seeds is 26 days.

## Earlier commits

Data of earlier releases, and pushes whose plan or job failed, are recoded by `upkeep/patching/history.go` after each cleanup pass.
Only a gateway can read tensors' headers, so the leader hands out commits and gateways answer with plans.

The fifth release stored three really tuned versions of SmolLM2-135M, pushed with `hf upload`, in 699 MB. Within ten seconds of a restart on this one
they took 246 MB, of which 13 MB were patches, and all three read back. The plain shards stay for the grace.

- It takes one commit at a time, oldest first. In any other order a middle version becomes a base, and can then never be a patch.
- Its place in each repository is in the catalog. Kept in memory, each new leader would sample every optimizer's state again.
- A closed base sets that place back to zero. The first version that then finds no base is made plain, and the later ones lean on it.
  That new base keeps the uncompressed frames in which it was served, and so was 1.16 times the size of an uploaded one in the end-to-end test.
- It compares only with an ancestor in the same repository. So it misses forks, and steps that a squash has put into one commit.

## Do the tests notice?

Eight bugs were planted, one at a time, and `internal/catalog/interleave` failed for each: no `KeepBundle` in the swap, patching a base, a patched base,
a carrier on a host that is down, ignoring backups, judging only the pack, leaving bases out of the survey, and retiring a pack's chunks late.
