# One batch in a bucket exhausted the memory of each leader in turn

**Found by** a model, as an independent tester.

**How it showed.** A bucket had one file at 4,096 paths. A legal batch added it at 10,000 paths `step-N/model.pt`. In the next round of recoding, a leader with `--memory=1GiB` passed 1.5 GiB and was killed.
Each next leader began the same round at once, and three were gone in 13 s.

**Cause.** The leader described all of a version's steps before it recoded any, and copied the 4,096 earlier files into each. Three more amounts there grew with a user's input:
the steps' lists of bundles, in a commit too; the list of all a bucket's weights; and a gateway's answer, of up to 4,096 plans with 8,192 segments each.

**Fix.**
- A step is described only once the one before is done, and a file only in the first step that has it.
- A bucket is held 10,000 weights at a time, beside the 4,096 before them.
- A gateway sends at most 262,144 segments, and leaves out the longest plans.

## Cost

A bucket that is far behind is scanned once for every 5,000 to 10,000 weights. The bundles whose plans are left out stay plain.
While a late step of a version waits to be placed, each round looks again at those of its earlier steps that stayed plain.

## Tests

`TestStepsAreDescribedOneAtATimeAndEachFileOnce`, `TestALargeBucketIsHeldOnlyInPartAndEveryBatchComesWhole`, `TestTheLeaderIsSentTheSimplestPlansThatFit`.
