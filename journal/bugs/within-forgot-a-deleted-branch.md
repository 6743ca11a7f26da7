# `--within` forgot what a deleted branch had

A tester, which is a model, made a branch from an old checkpoint, committed a result to it, and deleted it. The next pass purged the checkpoint, which the branch had had a second before.

## Cause

The deletion was noted on the branch's head, and that commit was released at once.

## Fix

From version 5, releasing notes the time on each commit, page and file that loses a reference and stays. Retention keeps what was noted within its period.

I first meant to hand the time down to the parent commit. That misses a branch that went back to an older file, and a branch that was squashed, whose commit has no parent.

## Cost

One more table, with a row for each object that has outlived another. A step of releasing writes those rows too, so it covers fewer objects. The period counts from the release,
which may be later than the deletion. After a squash, files that another branch's history shares stay for one more period.

## Tests

`TestAgeCountsFromTheDeletionOfABranchThatHadItsOwnCommits` in `internal/catalog/repos/retention`.
