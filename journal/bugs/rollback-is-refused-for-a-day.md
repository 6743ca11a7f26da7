# Pushing an earlier version again was refused for a day

**Found by** a tester, which is a model, with `datasets`' `push_to_hub(num_proc=2)`.

**How it showed.** Three runs pushed A, B and A. The third got a 412, and so did each rerun, although it named the head as its parent.

**Cause.** Workers had made the preuploads, so the commit looked like a repeat that had lost its cookies. That was judged before the parent.

**Fix.** A request that names the head has seen everything that it replaces, and is never doubted. See [the rule for repeats](repeat-undoes-a-colleagues-commit.md).

**Cost.** None. Without a parent such a push is still refused, since it is the very request of that repeat. The refusal names the way out.

**Test.** `TestACommitThatNamesTheHeadIsNoRepeat`.
