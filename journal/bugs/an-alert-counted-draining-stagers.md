# `GranaryTooFewStagers` counted draining stagers

**Found by** a model, and shown on a cluster by a tester, which is a model too.

**How it showed.** With four stagers, one of them draining, the alert was silent, although one more failure would have stopped uploads.

**Cause.** No metric said which nodes were draining.

**Fix.** The alert subtracts the new gauge `granary_draining_nodes`. A new label on `granary_nodes` would have changed series that operators already use. Under a leader that lacks the gauge, the alert is as it was.
The tester saw the same mistake in the capacities of staging and hosts, by which two more alerts go. A draining node now adds nothing to those.

**Cost.** Operators must load the new `deploy/alerts.yml`.

**Tests.** `TestADrainingStagerIsCountedUntilItsDrainIsCancelled` and `TestADrainingStagerAddsNoCapacity`. The gauge was also read on a cluster, and the rule run once with `promtool test rules`. No test of the project runs the rules.
