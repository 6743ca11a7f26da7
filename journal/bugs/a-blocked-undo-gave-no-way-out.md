# An undo that outsiders' pull requests blocked did not mention `--as`

**Found by** a tester, which is a model.

**How it showed.** An outsider's pull request was closed, and another filled the room for them. The undo of the closing said only to close some, although `--as` would have brought the commits back as a branch.

**Cause.** The undo passed on the refusal that was written for an outsider's push.

**Fix.** It adds that advice if the room for pull requests is what is lacking. Only a catalog at version 5 gives this refusal to an undo.

**Cost.** None.

**Tests.** `TestAnUndoThatAnOutsiderBlocksAdvisesAnotherName`, and `granary undo` on a cluster.
