# An outsider's bytes stayed counted after a squash, and came back as the owner's after an undo

**Found by** a tester, which is a model.

**How it showed.** After 900 kB were squashed out of an outsider's pull request, its next 100 kB got a 413 under a quota of 1 MB, and the owner could push 1.6 MB.
After the closing of a pull request was undone, its files used up the owner's room. A purge had the same effect as the squash.

**Cause.** A pull request's count fell only when it was closed or accepted, and an undo knew nothing of it.

**Fix.** From version 5 a file leaves its count whenever it is purged or released. Its saved row, or the record of its purge, says which pull request had brought it, and an undo counts it there again.

Two things broke the first design:

- A writer who branches from a pull request makes its files the owner's, but their rows still named it. Releasing one would have lowered the count of later files. So an origin also says how often the commits had been taken.
- An outsider who filled the room for pull requests could have stopped the undo of a purge half way. Such a file now becomes the owner's, whose room is checked first.

A second tester, also a model, tried two undos in a row. Undoing a closing and then a squash charged the owner, since the pull request was still closed. That is fixed.

**Left.** Undoing a purge before the later closing still charges the owner. `test/known/catalog/two_undos_charge_the_owner.py` shows it.

**Cost.** Fields in three rows, two kinds of key, and one more read for each purged file. Undoing a closing or a squash needs room among pull requests, and no longer the owner's.
Undoing a purge asks the owner's room even for an outsider's files. What was given up before version 5 is counted as it was.

**Tests.** `origins_test.go` in `internal/catalog/repos/quotas`.

No fix was tried for the two undos that are left. Between them the file belongs to no open pull request, and its bytes may already have been settled. To move them back, the undo of a closing would have to count its files anew.
