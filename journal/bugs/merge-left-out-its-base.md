# A merge left out the commits that its pull request started from

An independent tester, which is a model, opened a pull request with a config on top of another's new weights. Merging the second gave `main` the new config beside the old weights.

## Cause

A merge applies the changes since the pull request's base, and took that base to be in the target's history.

## Fix

From version 7 the merge finds the newest ancestor of the base that has reached the target, and is refused if the target lacks a change made since. The refusal names the files.
Bringing those changes along would merge files that the pull request's page never showed.

## Cost

A pull request that started from a commit which its branch has since given up must be opened again. The first search had [flaws of its own](merge-misjudged-its-base.md).

## Test

`TestAMergeLeavesOutNothingThatItsPullRequestStartedFrom` in `internal/catalog/repos/discussions`.
