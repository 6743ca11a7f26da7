# An outsider's closed pull request kept the history that the owner squashed

**Found by** a tester, which is a model.

**How it showed.** An outsider proposed a change to the card, and the owner closed it. A squash then freed nothing, and the owner's next push got a 413.

**Cause.** A pull request with only tiny files keeps its ref on being closed, so that it can be reopened. The ref holds all the history that it started from, and the owner could not delete it.

**Fix.** From version 5 a squash also drops those refs of its branch. Undoing the squash brings them back.
A second tester, also a model, kept the history with one to a branch that was then deleted. Those go too now.
A writer's closed pull request stays, and so does any with files in bundles, since its author may have been a writer when it was closed.

**Cost.** Such a pull request cannot be reopened after the squash. A squash spends at most an eighth of its budget on them, so with many thousands some stay.

**Test.** `TestASquashDropsOnlyOutsidersClosedPullRequests` and `TestASquashDropsAClosedPullRequestToADeletedBranch` in `internal/catalog/repos/quotas`.
