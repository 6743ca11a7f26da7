# Commits failed under a new leader that was cut off from some stagers

**Found by** a tester, which is a model, as the limit of [an earlier fix](commits-failed-while-the-leader-was-cut-off.md).

**How it showed.** No control node reached two of five stagers, and the leader was paused. Of 929 stock pushes, 6 got a 503 which said that a bundle was short of copies.

**Cause.** A new leader counts no stager that it has yet to hear from, but the gateway's roster showed all five as up for 2 to 3 s more. So the commit stopped waiting, and spent its tries on the same stagers.
A wrong guess was that the gateway ranked a stager that was down before a slow one.

**Fix.** The commit goes on waiting while the roster shows no stager down.

**Left.** Before the fix, one push in 1,166 failed in this way with no pause of the leader. It was not traced. The fix does not help if the roster already shows some other stager as down. [More tries](a-commit-spent-its-tries-on-an-old-roster.md) cover that.

## Cost

Such a commit waits a second or two longer before it stages a bundle again.

**Test.** `TestACommitWaitsWhileTheRosterShowsNoStagerDown`. On a cluster, the same faults then failed no push.
