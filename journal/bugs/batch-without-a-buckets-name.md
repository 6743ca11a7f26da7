# A batch for a bucket id with no slash was reported as done

An independent tester, which is a model, deleted a file from the bucket `runs`, not `runs/runs`. The call succeeded, deleted nothing, and created the bucket `runs/batch`.

## Cause

Its URL is that of creating a bucket, and that route ignored the body's unknown fields.

## Fix

The route refuses a bucket named `batch` or `paths-info` if the body has the fields of a batch or of a lookup. Other unknown fields still pass, since a later client may add some. It costs nothing.

## Test

`TestABatchOrALookupWithNoBucketsNameCreatesNoBucket` in `internal/gateway/bucketapi`.
