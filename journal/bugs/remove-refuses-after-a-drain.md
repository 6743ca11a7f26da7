# `remove` refuses a node that `drain` has just called empty

**Found by** a tester, which is a model. Still open.

**How it showed.** With three clients pushing, `drain` of a stager said "Empty, and ready for 'granary remove'", and `remove` then refused, within ten tries. With no pushes, 71 of 71 succeeded. Nothing was lost, and running both again works.

**Cause,** from the code. An upload that chose the node before the drain records its piece afterwards. `Reporter.drains` counts the listed pieces and not the open attempts, and `drain` returns at the first count of zero.

**Why it is open.** No fix was tried. Waiting for several zeros in a row only narrows the race, and slows every drain. Refusing the late receipt would change the path of a push and the catalog's `Apply`.
The full fix is to leave the count unknown while an attempt that is older than the drain is open. An abandoned upload would then hold up the drain.

**A lead, read in the code and not run.** Above 16,384 bundles, if a survey takes over 200 ms, `Status` does not count again. `remove` can then go by a census from before the late piece, and `RemoveNode` checks nothing itself.
In any hub a piece can also arrive between that count and the command. The bundle is then one copy or shard short until it is repaired, as if the node had died.
Calling `Recount` would not close this, since that too returns the last census after a slow survey.

**Test.** `test/known/leads/remove_refuses_after_a_drain.py`.
