# A leader could forget why it had handed over

**Found by** a model, which read the code after `TestTheLeadGoesRoundOnceIfEveryLeadersReadsAreSlow` had failed once on a crowded machine.

**How it showed.** A node that gives up the lead for a slow disk remembers that lag for 10 minutes, so that the lead goes round at most once.
It could remember a lag of zero. It then looked sound after a minute, and the lead could move again. No answer was wrong.

**Cause.** The node read its lag once to decide, and again to remember it. The slow operation could end in between.

**Fix.** It remembers the lag by which it decided.

**Test.** `TestALagIsRememberedForAWhile` ends the operation first. With 650 ms put between the two readings, the test above failed in one of two runs, with three nodes that had handed over.
It did not fail in over 300 runs of the unchanged code under load, and the first failure's output is lost. So we do not know that this was its cause.
