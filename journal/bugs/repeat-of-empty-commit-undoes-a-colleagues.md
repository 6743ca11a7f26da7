# The repeat of a commit that changed nothing undid a colleague's

**Found by** a tester, which is a model, with 2.9 and 1.32.

**How it showed.** Two ranks pushed one checkpoint. The second's commit changed nothing, and its answer was lost. A colleague pushed a fix, and the repeat brought the checkpoint back.

**Cause.** Only a commit that changed something got a receipt.

**Fix.** Every success gets one, under [the rule for repeats](repeat-undoes-a-colleagues-commit.md). That alone was not enough. Cookies named an answer by its commit, and an empty commit answers with the head,
which the process may have heard before. A receipt now has a name of its own.

**Cost.** A receipt for each empty commit.

**Test.** `TestTheRepeatOfACommitThatChangedNothingUndoesNothing`.
