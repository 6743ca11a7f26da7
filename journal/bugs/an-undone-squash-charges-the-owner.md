# Undoing the squash of a closed pull request charges the owner

**Found by** a tester, which is a model. Still open. It is the twin of the case left in [this entry](proposed-bytes-did-not-follow-their-files.md).

**How it showed.** Under a quota of 1 MB, an outsider's pull request had 800 kB in its history. The owner squashed it, closed it, and undid the squash. The owner's push of 600 kB then got a 413.
Closing it again frees the room, and undoing the closing first avoids the charge.

**Cause.** `undoRef` counts files for a pull request only if that is open or its closing was undone. Here neither holds, though the undo gives it its ref again.

**Why it is open.** No fix was tried. The undo would have to restore the pull request's count, which only the record of its closing holds, or be refused until the closing is undone.
Either changes the catalog's `Apply`, with no time left for a tester to try it. The harm is a refusal that the owner can end.

**Test.** `test/known/catalog/undone_squash_charges_the_owner.py`.
