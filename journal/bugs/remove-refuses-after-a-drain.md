# `remove` refused a node that `drain` had just called empty

**Found by** a tester, which is a model.

**How it showed.** With three clients pushing, `drain` of a stager said "Empty, and ready for 'granary remove'", and `remove` then refused, within ten tries. Nothing was lost.

**Cause.** An upload that chose the node before the drain records its piece afterwards, and `drain` returns at the first count of zero.

**Fix.** Such a piece moves like any other, so `remove` waits up to 10 s while a draining node has only pieces that can move. The tester's script then removed 43 stagers of 43.

**Options.** Leaving the count unknown while an older attempt is open would let one abandoned upload hold up a drain for 30 minutes. Refusing the late receipt would change the path of a push and the catalog's `Apply`.

**Cost.** `remove` in the middle of a long drain takes 10 s to refuse.

**Left,** read in the code and not run. Above 16,384 bundles, if a survey takes over 200 ms, `remove` can go by a census from before the late piece.
In any hub a piece can also arrive between the count and the command. The bundle is then one copy or shard short until it is repaired, as if the node had died.

**Test.** `TestRemovalWaitsBrieflyForPiecesThatAreMoving`.
