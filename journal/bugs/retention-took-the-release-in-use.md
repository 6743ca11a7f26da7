# Retention took the release that the servers still ran

**Found by** a model, as an independent tester of the sixth release (issue 66).

**How it showed.** Three releases in a row failed to load. The tag held those three, and cleanup purged the one before, which every server still ran.

**Cause.** Only the gateways knew what followers had loaded, and only in memory.

**Fix.** Each release or preparation asks how many followers run the commit that the tag has. The tag's record notes the last commit that some had, and the last that all had. Retention keeps both while the tag exists.
A false or missing report cannot shorten what the tag holds anyway.

**Tests.** `TestTheReleasesThatFollowersStillRunStay`, and the tester's script.

**Costs.** Up to two more commits for each followed tag. A release asks the other gateways, and waits a second for one that hangs. A rollback does not ask.

**Not done.** A squash or a purge does not spare these commits, and `--back` still goes to the release before. Release the good commit by its id.
