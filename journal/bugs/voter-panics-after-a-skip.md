# A voter could panic just after `control skip`

**Found by** a model, [by reading](../reading-the-dependencies.md) the Raft library.

**How it showed.** Only in a test: a voter that campaigned while it applied the batch with the order to skip panicked.

**Cause.** The order dropped the log at once. Before it campaigns, Raft reads the entries that it has not yet been told are applied.

**Fix.** The log is dropped in one place, after Raft has been told. A first test passed without the fix, because the last applied entry is always kept: the batch needs one before the order.

**Tests.** `TestAVoterMayCampaignJustAfterASkip`.

## Cost

None.
