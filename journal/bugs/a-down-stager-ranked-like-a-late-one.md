# An upload asked a stager that was down before one that had only been late

**Found by** a model, from the code.

**How it showed.** In a test with real stores, where the four live stagers were shunned, the one that was down did not come last. It was not tried on a cluster.
It cost time and no data: 100 ms for each silent stager that was asked first.

**Cause.** Both got the same penalty, and a stager that is down has no copies under way, so it won the tie.

**Fix.** Stagers that are down or unwritable come after the shunned ones. They are still asked if too few others answer, since the roster may be old.

**Cost.** None.

**Test.** `TestAStagerThatIsDownRanksAfterThoseThatWereOnlyLate`.
