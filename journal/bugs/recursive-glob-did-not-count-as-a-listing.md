# A new `HfFileSystem` was refused a file that it had just found with a glob

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** A process read the README, globbed `**/*.parquet` and opened a shard that had been replaced before it began. It got a 412 for 15 minutes, with 2.9 and 1.32.

**Cause.** A recursive listing of the root was taken for `list_repo_files` unless it came straight after the question about the repository, and was not recorded.

**Fix.** It is recorded as being as new as the listing that did follow that question. Recording it as of now would let `list_repo_files` vouch for a stale `HfFileSystem`.

## Cost

The cookie of the question now stays, with that listing's note. A process has at most 8.

## Tests

`TestALaterListingOfEverythingIsAsNewAsTheFileSystemsFirst` in `internal/gateway/pinning`.
