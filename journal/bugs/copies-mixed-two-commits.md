# `hf cp` mixed two commits of its source

Independent testers, which are models, ran `hf cp` from a bucket and from a branch beside a trainer. It exited 0 with one step's weights and the next step's small files.

## Cause

The client takes large files by the hashes that its lookup found, and fetches small ones by path afterwards.

## Fix

A cookie notes when the process listed or looked up its source. If it then takes a newer file, another notes that content. A commit or batch that copies it gets a 412: see `pinning/sources.go`.

The tester suggested refusing the GET. But a program that lists a repository and later downloads a file sends the same requests, and is right. Only the write shows a copy.

## Cost

A copy beside a busy writer fails until it falls between two saves. A process that lists a repository, downloads a file that has changed since, and puts it in a batch beside copies is refused once.
A copy whose cookie another thread's lookup has replaced is not checked. For buckets, see also [a later fix](copies-to-a-bucket-were-not-all-checked.md).

## Tests

`TestACopyToARepositoryHasOneCommitOfItsSource` and `TestACopyToABucketHasOneCommitOfItsSource` in `internal/gateway/pinning`.
