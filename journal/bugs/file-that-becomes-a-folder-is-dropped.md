# A commit that turned a file into a folder dropped both

**Found by** a tester, which is a model, with all three Python clients.

**How it showed.** One commit copied `weights` to `weights/shard-0`, added `weights/shard-1` and deleted `weights`. It succeeded, and main had none of the three.

**Cause.** A `deletedFile` line may also name a folder, so it always emptied the folder of that name, with what the commit had put there. The catalog's model test had the same rule, so it agreed.

**Fix.** From version 5, the line deletes only the file if there is one, in the parent or earlier in the commit. Otherwise it still means the folder, but is refused if the commit has written into that:
the same move, sent after somebody else has deleted `weights`, would lose its files in the same way. Never letting it mean a folder is simpler, but the JavaScript client has no other line for a folder.

**Cost.** To drop files that the same commit has added, a path needs its final slash.

**Tests.** `TestDeletingAFileSparesTheFolderThatTakesItsName`, `TestDeletingAFileThatIsGoneDropsNothingThatTheCommitWrites`.
