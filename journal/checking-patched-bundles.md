# Checking the promises on patched bundles

## Problem

A patched bundle owns no pieces, so it touches promises 1, 2 and 5, and private bytes. No storm stored one. This check was made by somebody who wrote none of the code.

## What is promised, and what checks it

| Promise | Check |
|---|---|
| Every carrier can lose 20 hosts and 2 stagers, from the swap on | The storms' census judges the pack and each base as it does a plain bundle. Scripts: a base short of shards; a drain around the swap |
| Reads are right, or refused for now, across a swap and the way back | Tuners download each version at once. Scripts: a download that outlasts its base; a manifest that a swap overtakes |
| Nothing is freed for a patch that is wrong | Bits flip in the storms and in a script, but only in the assembled pack and in shards. The simulator flips none inside `pack.Code` |
| Cleanup spares what patches, undos and backups need | Tuners lose their bases in four ways, and undo that. Scripts: each way before, during and after a swap; an undo; a restore; a base uploaded again |
| A lost base stops no push, and an upload mends its dependants | A script |
| Deleted bytes leave | The storms' ending, which also wants the counts of patches at zero. The scripts wait until a base's shards are gone |
| Others learn nothing of a base | Scripts, for the stock client and for `granary push` |

The tuners are in `test/faults/tuning.go`, and the scripts in `test/e2e/patchraces_test.go` and `patchbases_test.go`.

## What it found

All four came from reading the code, and none from a storm.

- A pushed patch could [lean on a base that its sender may not read](bugs/pushed-patch-leans-on-a-private-base.md).
- A stock push could too, if the previous version was patched between the leader's check and the stager's.
- A committed bundle whose plan never came stayed in staging for up to ten minutes.
- The storms' stagers were too small for any bundle to be held back, so the first run passed without testing that. Holds now leave room for one bundle, and not two.

The harness had a weakness of its own. A census ended at the first generation that had been replaced, which swaps make common. It now goes on to the next file.

## Runs

Each had the twelve Go clients and the tuners, on four cores of a loaded machine, and broke no promise.

| Seed | With | Faults | Calls | Commits | Downloads | Versions patched | Patched files on the bad day |
|---|---|---|---|---|---|---|---|
| 1 | Bit flips, before bundles were held | 28 | 4,304 | 340 | 696 | 41 | 75 |
| 2 | The restore, pruners and undos | 12 | 2,156 | 190 | 367 | 31 | 37 |
| 6 | Bit flips | 14 | 3,877 | 309 | 612 | 41 | 69 |
| 11 | Bit flips, ranks that push patches, and recoding in the background | 42 | 8,788 | 607 | 1,176 | 84 | 68 |

The restore's counts of calls leave out those that it took back. A run with every client was stopped for lack of cores, in its second round and with nothing found.
Two planted bugs were each caught after 24 faults: a patch that keeps no reference on its bases, and a swap on one copy of its pack.

A run can now take a minute longer, since it waits at its end until the holds of abandoned uploads run out. Restarting the leader or running cleanup
would end them sooner, but either could also hide a bundle that is stuck.
