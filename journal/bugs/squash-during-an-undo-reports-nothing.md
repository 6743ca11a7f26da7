# A squash during an undo reported that it freed nothing

**Found by** a tester, which is a model.

**How it showed.** A squash answered with no freed files while another change to its repository was being undone. Its files were freed once the undo had ended.

**Cause.** Nothing is removed during an undo, and `Reclaim` then answered as if nothing were left to do.

**Fix.** From version 5 `Reclaim` says that it is held up, and the gateway waits. It gives up an undo that has been idle for a minute, as cleanup would.

**Cost.** A squash can wait 2 minutes. If undos last longer, it goes ahead, and its answer says that the figures are pending.

**Tests.** `TestASquashWaitsForAnUndoAndReportsItsFiles` in `internal/gateway/hub`, and `TestASquashIsHeldByAnUndoOnlyUntilThatIsIdle` in `branching`. The answer after 2 minutes has none.
