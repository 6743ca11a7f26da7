# A leader that failed some calls kept the lead while it was cut off

**Found by** a tester, which is a model, in [an earlier fix](flaky-nodes-move-the-lead.md), which caused it.

**How it showed.** The leader was cut off from the gateways, and failed 30% of its other calls. The hub was down for all 75 s of the test. With no failing calls it handed over after 7 s.

**Cause.** A node that missed one of the 13 comparisons was left out of them, and without the leader's own report there is no verdict. So one attempt in a hundred succeeded.

**Fix.** A node is left out only if it misses a whole round. There was no wrong guess.

## Cost

A node that fails some calls can now be given the lead, as it could before that fix.

## Tests

`TestAMissedComparisonDoesNotHoldTheLeadButAMissedRoundDoes` in `internal/control`. On a real cluster, a leader that failed 40% of its calls handed over after 7 to 8 s.
