# Other threads' batches let a repeated one land

An independent tester, which is a model, lost the answer to a deletion while the process's other threads sent 150 batches. The repeat took a colleague's new file.

## Cause

The cookie that tied the process to its first try had been pushed out by the others'.

## Fix

A batch has a cookie of its own until it is answered. The suggested fix was to heed the cookie that says that steps were forgotten. But answers are forgotten too,
so a long job that writes the same few states to one path would have been refused again and again.

## Cost

One cookie for each batch under way, and at most 48.

## Test

`TestARepeatedBatchUndoesNothingHoweverManyCameBetween` in `internal/gateway/pinning`.
