# The JavaScript client joined two versions of a bucket's file, or got none

An independent tester, which is a model, found two bugs. A reader of slices exited 0 with half of each version, once another process with its token had asked whether the file exists.
And a new download of a path that had just been written twice always got 412.

## Cause

The client asks for `bytes=0-0`, and reads at the URL where that ends. A repository redirects that request to a commit. A bucket has no commits, and judged it as a later part of a read.

## Fix

A bucket answers it by the same code as a repository, and redirects to `?version=` with the file's SHA-256. That URL serves the file for as long as the bucket holds it, and then answers 412.

## Cost

One more request for each such download, and a wait of up to 2 s just after a replacement, as on a branch.

## Test

`TestAProbeOfABucketsFileLeadsToOneVersion` in `internal/gateway/pinning`.
