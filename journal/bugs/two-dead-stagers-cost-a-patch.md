# Two dead stagers cost a pushed step its patch

**Found by** a model that went through the tests which had been loosened. `TestAPushedStepIsStagedOnlyAsItsPatch` killed two stagers, and had been given a wait until they showed as down.

**How it showed.** Just after the base's stager and the next in line had died, a step of `granary push` was rebuilt by its gateway and staged plain. Nothing was lost.

**Cause.** A gateway tried only two stagers, although two may die at once.

**Fix.** It tries three.

**Test.** `TestTwoDeadStagersArePassedOverWhileTheLeaderStillFindsThemUp`, and the wait is gone. On a real cluster we killed the base's stager with each of the other four in turn.
One step was staged plain before the fix, and none after it.

**Cost.** A patch that every stager refuses is sent three times, and not twice.
