# The Rust client cached a file that had turned large under its old hash

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** A log grew past 1 MiB between the crate's HEAD and its GET. The crate exited 0, and later downloads by the old commit's id gave the new bytes, also to the Python client.

**Cause.** A GET needed an opening only if the present file was regular. But the crate chooses between a GET and Xet by the file that its HEAD found.

**Fix.** Its GET needs an opening whatever the file's kind. Its HEAD of a large file still opens nothing, since Xet follows that.

## Cost

Another program whose `User-Agent` starts with `hf-hub/` cannot GET a replaced large file by branch.

## Tests

`TestTheRustCratesGetIsRefusedIfItsFileHasTurnedLarge` in `internal/gateway/pinning`.
