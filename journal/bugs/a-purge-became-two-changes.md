# Beside an interrupted undo, a purge became two changes

A tester, which is a model, killed a gateway during a long undo, and purged a file of the same repository within a minute. The undo that the file's 410 named made it readable, but left it off its branch.

A purge's steps join one change, unless an undo is under way, which might miss the later files. That test asked for any undo in the repository. From version 5 it asks for
the undo of that very change. It costs nothing.

Test: `TestAPurgeIsOneChangeBesideAnInterruptedUndo` in `internal/catalog/repos/undoing`.
