# A merge misjudged what its branch had received

An independent tester, which is a model, found three flaws in [the check of a pull request's base](merge-left-out-its-base.md).
A stacked pull request was merged after the one below it had been merged and rolled back. A squash let a refused merge through.
Both gave `main` new weights beside the old config. A squash also made a sound merge fail, which the sixth release had accepted.

## Cause

The check took the status "merged" for proof that the branch still had the merge. Behind a squash it guessed: commits of branches had arrived, and those of open pull requests had not.

## Fix

A commit has arrived if it, or the commit that merged it, is in the branch's lineage. A squash now records the lineage that it replaces, as runs of commit numbers, so it changes no verdict.
A pull request records the number of its merge. In a duplicate, a copied commit is no longer taken for that of a new pull request with the same number.

I first tried to judge by the files alone. That cannot tell a file which was rolled back from one which was deleted, and jobs delete old checkpoints before every squash.
So the files decide only where the lineage is unknown: the branch lacks a commit if it has an older version of a file which that commit changed.

## Cost

A squash reads up to 10,000 commits, and its commit has up to 256 runs, of about 7 bytes each.
The lineage is unknown beyond those limits, and behind a squash from before version 7. There, a merge is not refused for a file that a branch's commit added and the target never got. [A later fix](squashes-let-a-merge-through.md) refuses it.

## Tests

`TestSquashesDoNotChangeWhetherAPullRequestCanBeMerged` and `TestTheFilesDecideBehindASquashOfAnEarlierVersion` in `internal/catalog/repos/discussions`.
