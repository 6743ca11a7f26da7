# A bucket's new files got 412 after a cleanup

An independent tester, which is a model, gave each step its own folder and deleted old ones. Once cleanup had ended one hold, ranges of every new file got 412.

## Cause

When a deleted path was forgotten, the bucket kept one note for all such paths, and any new path might have been one of them.

## Fix

From version 7 the note is kept under 24 bits of the path's hash. A note that version 6 left still counts for every path, since nothing says which it was for.

## Cost

One small row for each deleted path, until the bucket is erased. After 100,000 deleted paths, 0.6% of new ones share a row with one.

## Test

`TestAForgottenPathDoesNotCountAgainstOthers` in `internal/catalog/repos/buckets`.
