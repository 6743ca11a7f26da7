# The Rust client linked an old file into a new commit's snapshot

**Found by** a tester, which is a model, by reading the crate.

**How it showed.** While a 304 for one file was on its way, a commit changed that file, and another process fetched a second file into the same cache. From then on, downloads by the new commit's id and snapshots of `main` gave the old file.

**Cause.** After a 304 the crate ignores `X-Repo-Commit`. It reads the branch's commit from its cache again, where the other process had just moved it.

**Fix.** The crate's HEAD gets no 304. With a 200 it uses the commit in the answer, and finds the blob in its cache.

## Cost

None. No more bytes are sent.

## Tests

`TestTheRustCrateIsToldTheCommitOfAFileThatItHas` in `internal/gateway/pinning`.
