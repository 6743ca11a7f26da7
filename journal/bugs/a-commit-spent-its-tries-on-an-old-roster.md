# A commit spent its tries before the roster had caught up

**Found by** a tester, which is a model, as what [an earlier fix](commits-failed-under-a-new-leader.md) left: one 503 in 1,166 pushes while the control nodes were cut off from some stagers.

**Cause.** That failure was never traced, and we could not repeat it: 2,039 pushes with two of five stagers cut off all succeeded, as did 835 with a paused leader and a further stager down.
One cause can be shown in a test. If the roster lists one stager as down, and the leader already counts others as down too, each try writes to the wrong ones. Four tries end within 3 s, and the roster can be that late.

**Fix.** A commit that is still short of copies after four tries gets ten more, a second apart. That holds whatever made the new copies not count.

## Cost

A commit that cannot be cured, although each cure seems to work, is refused at least 10 s later. Its weak bundles are staged up to 13 times, not 3.

**Test.** `TestACommitOutlastsARosterThatIsBehind`.
