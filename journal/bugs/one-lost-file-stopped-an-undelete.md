# After a power cut, one lost file kept its whole repository from being undeleted

**Found by** a model, as an independent tester. An old version of a file had lost 21 shards, the repository was deleted, and all control nodes restarted. `undelete` was refused for good.

**Cause.** Every full restart leaves a gap, in which lost commands may have cleaned up. An undo took any unreadable bundle for proof of that.

**Fix.** Cleanup deletes all of a bundle's pieces. From version 7, a lost bundle stops no undo once a search since the gap has found one of its pieces. The file comes back as lost as it was.

**Left.** A bundle with no piece at all still stops the undo after a gap, since the catalog cannot tell that from a cleanup. A host that had missed a lost cleanup can now let an undo
bring back a lost file, which `fsck` then names.

**Test.** `TestAFileThatHasLostItsHostsStopsNoUndoAfterAPowerCut`.
