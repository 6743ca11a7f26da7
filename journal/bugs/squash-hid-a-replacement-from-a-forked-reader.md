# A squash hid from a forked reader that its file had just been replaced

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** A parent read the start of a file, which was then deleted, squashed away and pushed anew. Another `HfFileSystem` with the same token started. A forked worker then read on, and joined the two versions with no error.

**Cause.** A worker with no cookies is refused for 15 minutes after a replacement. That test took the time of the last replacement that the history still shows, and after a squash there is none.

**Fix.** It takes the latest time at which the URL may have meant another file, as the other rules do. Sparing a large file that was pushed long ago was not built, since a rename can have put it at that path a moment before the squash.

## Cost

Workers with no cookies that read by branch get a 412 for 15 minutes after a squash, even for files that did not change. Reads by commit id, as `load_dataset` makes for a repository, are not affected.

## Tests

`TestASquashDoesNotHideFromAForkedWorkerThatItsFileWasJustReplaced` in `internal/gateway/pinning`.
