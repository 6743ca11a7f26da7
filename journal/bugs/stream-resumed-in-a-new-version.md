# A stream was resumed in the new version of its file

A tester, which is a model, paused an `HfFileSystem` stream until the gateway closed it, and looked at the start of the replaced file meanwhile. The stream went on in the new version.

The look deleted the old version's cookie, since a whole read counted as finished. A file's cookie now keeps for good that another version was streamed, and `bytes=N-` is then refused.
See [the rule](parts-of-two-versions.md).

## Cost

A process that has streamed two versions of a file cannot resume the second either. It has to read it again.

Test: `TestAStreamIsNotResumedOnceItsProcessHasStreamedAnotherVersion` in `internal/gateway/pinning`.
