# An upload by the Rust client deleted its own unchanged files

**Found by** a model that read [the fix for grown folders](grown-folder-cannot-be-uploaded.md), which it had not written. No release had the bug.

**How it showed.** `upload_folder` sent 5,000 unchanged files, with a pattern that also deleted 16,000 others. It exited 0, and the branch had none of the 5,000.

**Cause.** The crate writes each file and then deletes it if it matches the pattern, and the gateway drops such deletions. But past 25,000 lines it had first taken out the unchanged files,
so their deletions looked like any others.

**Fix.** Only the Python client's unchanged files are taken out. For other clients the gateway makes room by dropping those deletions, or refuses as it does in a small commit.

**Cost.** Other clients can name 25,000 paths in a commit, changed or not, as in the last release.

**Tests.** `TestTheRustCrateKeepsTheUnchangedFilesThatItsPatternDeletes`.
