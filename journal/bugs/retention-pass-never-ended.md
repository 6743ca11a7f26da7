# A retention pass took the leader's memory, and never ended beside tags

A tester, which is a model, found that a pass held 2 kB for each file of each commit, and read the history again for each branch. Beside a job that tagged
more often than one walk took, `gc` walked ten times and purged nothing.

## Cause

The walk kept every commit's list of files. A new tag makes a plan stale, and the pass then began again.

## Fix

The walk keeps a few numbers and two tree ids for each upload, and compares checkpoints by a digest of their paths. Branches share the walk up to where they part.
A stale plan is mended: the planner remembers which pages it has read, and reads only what the new refs and commits add. Only refusals in a row count towards giving up.

Once the pass got through, the tester's script failed the other way round. Each step of the pass makes a tag's own check stale, and the gateway gave up with 503 after ten tries.
It now goes on for as long as files are being purged.

The script for memory reads the heap just after a collection, and so counts the garbage made meanwhile. On a loaded machine it gave 1.7 and 1.2 times the heap for ten times
the history, against its limit of 1.5. Heap profiles showed at most 16 MB for the walk, beside the node's own 132 MB. The test below stops the walk while it measures.

## Cost

A tag that is made during a pass may wait until that repository's files have been purged. Tags or branches that are made without a pause can still outrun the pass, and `gc` then fails as before.

## Tests

`TestAPlanHoldsLittleForEachFileOfEachCommit` and `TestAHistoryIsReadOnceForAllBranchesAndNotAgainForATag` in `internal/catalog/repos/retention`,
`TestWhatHappensBetweenARetentionPlanAndItsStep` in `internal/catalog/interleave`, and `TestATagOutlastsARetentionPassOfManySteps` in `internal/gateway/purge`.
