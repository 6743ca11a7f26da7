# An outage of the upstream made `file_exists` false

An independent tester, which is a model, had the upstream answer 429. Client 0.36 was told that a model's file and its `main` do not exist.

## Cause

That client does not label its downloads. Any refusal of a lookup that may be one was worded as `RevisionNotFound`, so that it would not use an old copy.

## Fix

When the upstream fails, such a lookup is sent round again, until the client raises an exception. I first let each turn wait, as when this hub is down, and two calls then took over 200 s.

## Cost

With 0.36, a download of a model that cannot be mirrored fails with a message that does not say why. The gateway's log does.

## Test

`TestAFailureOfTheUpstreamNeverSaysThatAFileIsMissing` in `internal/gateway/api`.
