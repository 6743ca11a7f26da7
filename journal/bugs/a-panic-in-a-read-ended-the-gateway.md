# A panic in a read ended the whole gateway

**Found by** a model, from the code, after [one such panic](a-cancelled-read-crashed-its-neighbour.md). No input is known that causes another, so no client has shown this fix.

**Cause.** Go's HTTP server recovers only in a handler's own goroutine. A gateway's reads run in others, since they outlive the request that began them.

**Fix.** `must.Survive` logs a panic with its stack, and makes an error of it. It surrounds each try of a read, each reader of a staged copy, and the planning and decoding of each step of a rebuild.
The read then goes on from another source, or fails with a retryable error, and gives its memory back.

**Left.** A panic in the cache's own bookkeeping, or in `shardio`, still ends the process. After one in `shardio`, its streams might go on writing to pages that have been handed on.

## Tests

`TestAPanicWhileOneCopyIsReadLeavesTheRestToAnother` and `TestAPanicInARebuildFailsItAndGivesItsMemoryBack`.
