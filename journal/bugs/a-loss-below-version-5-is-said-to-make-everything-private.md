# Below version 5, `--accept-loss` said that every repository was private

**Found by** a tester, which is a model.

**How it showed.** One gateway still ran the earlier release, so the catalog was at version 4. The command said that every repository was private, and none was.
The tester also suspected that a loss at version 1 would make everything private at the first election after the rise to version 5. A test confirmed that.

**Cause.** The message went only by the flag. And the gap of a loss at version 1 is recorded without its era, so a later leader took the loss for one that nobody had acted on.

**Fix.** The [record of a loss](an-accepted-loss-is-forgotten-at-a-restart.md) has the version of the catalog that was left. The message goes by that, and not by the cluster's version, which may
rise a moment later. A leader withholds nothing for a loss from version 1, or of an unknown version, if the catalog's only losses are from before version 5.

**What is left.** Below version 5 nothing is made private. A loss at version 1 still gets a second long gap, once.

**Cost.** One more call to each control node, by the command.

**Tests.** `TestOnlyALossAtVersion5IsSaidToMakeEverythingPrivate` and `TestALossAtAnEarlierVersionMakesNothingPrivateLater`.
