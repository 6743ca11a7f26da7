# The Rust client could not read a range of a file that had just been replaced

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** `download_file_to_bytes` with a range got a 412 on a regular file, for 15 minutes after a commit.

**Cause.** The crate's opening was recorded for no machine, and a closed range looked for it under the caller's address.

**Fix.** One function says which machine counts, and for the crate it is none.

## Cost

None.

## Tests

`TestTheRustCrateReadsARangeOfAFileThatWasJustReplaced` in `internal/gateway/pinning`.
