# A dead job's commit undid its user's merge

**Found by** a tester, which is a model.

**How it showed.** A proxy held a job's commit, and the job was killed. Its user merged a newer file. The held commit then arrived, and undid the merge.

**Cause.** A late commit is recognised by its user's receipts, and only the commits of the Python and Rust clients had one.

**Fix.** Every commit and merge leaves a receipt, whichever client made it. That includes the commit that opens a pull request, so its author is covered when somebody else merges.

**Cost.** One more row for each such commit, among the user's last 1,000. A client that is overtaken by one sends its commit twice.

**Left.** The hub asks again only once, so the second request can still come late. Asking each time would keep a slow commit out for ever beside a busy writer.

**Tests.** `TestALateCommitUndoesNoMergeAndNoOtherClientsCommit`.
